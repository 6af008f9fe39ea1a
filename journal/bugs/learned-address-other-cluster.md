# learned-address-other-cluster

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** The library dials addresses that it has learnt from a map, and takes whatever answers there for its cluster.
Scanners that were given only n1 to n3 are offline while n4 is drained and removed, and its machine is used for another
cluster. When they come back, some dial that address first. Their writes are confirmed as applied, in the other cluster,
and the cluster that they were given, which is well and in reach, never gets them.

**Cause**, by the lines of 1.0.0. nothing in the stream, the map or a request names the cluster. client/session/search.go:62 dials learnt addresses as readily as the configured ones, however old the map, and even prefers them after the others had trouble. Writes are sent before the new connection's map is seen (send.go:60-84); the only check, the number of shards (refresh.go:67), refuses just the map call, after its time has been sampled (receive.go:58). With as many shards, `takeNodes` (clustermap.go:65) adopts the other cluster's nodes.

**Fix.** None has been tried yet.

**Test.** `test/known/learned-address-other-cluster`, which is expected to fail.
