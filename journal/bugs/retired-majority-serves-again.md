# retired-majority-serves-again

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to restore, after 1.0.0.

**How it showed.** n3 is down while the cluster is retired, and a restore takes the word of n1 and n2. The old machines later start again, n3 first.
For half a second n3 acknowledged writes, with n1 as its second replica. The restored cluster had answered those ids with NOT_APPLIED.

**Cause.** Retiring closed only a node's own owners. Its replicas still voted for an owner with an older map, and acknowledged its entries.

**Fix.** Each packet says whether its sender's map is retired, and a retired node drops those that don't (`core/receive.go`). So a node that does not know is as good as cut off
until it has the map, which comes by another way. Retired nodes still elect owners among themselves, as a last backup needs them.

Nodes that all missed the retirement, and hold a majority of a shard, can still serve it. That is [old-cluster-serves-after-restore](old-cluster-serves-after-restore.md), and why `retire` fails while any node is silent.

**Cost.** A byte in each packet of a retired cluster (format 4). While `retire` or its `--undo` spreads, the nodes that know are cut off from the rest, so writes in flight may get `UNKNOWN`.

**Test.** `TestRetiredNodesMakeNoMajorityForOneThatDoesNotKnow` in `internal/verify/sim`.
