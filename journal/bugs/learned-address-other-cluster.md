# learned-address-other-cluster

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** The library dials addresses that it has learnt from a map, and takes whatever answers there for its cluster.
Scanners that were given only n1 to n3 are offline while n4 is drained and removed, and its machine is used for another
cluster. When they come back, some dial that address first. Their writes are confirmed as applied, in the other cluster,
and the cluster that they were given, which is well and in reach, never gets them.

**Cause.** Nothing on the stream named the cluster.

**Fix.** The upgrade's answer does, and the library sends nothing to a node of another. It changes cluster only when over half of the addresses that its program gave lead to one other, as after a restore.
A program that starts with another cluster's address can't be helped. Nodes of 1.0.0 name no cluster, and are believed.

**Cost.** A header. A node that has no map refuses streams. After a restore, a client of which half the addresses or more are dead must be started again.

**Test.** `TestANodeOfAnotherClusterGetsNoRequest` in `client`, and `TestAStreamOpensOnlyUnderTheNameOfACluster` in `server`.
