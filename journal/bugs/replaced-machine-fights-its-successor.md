# replaced-machine-fights-its-successor

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** A node's machine freezes, and its DNS name is given to a new one with an empty disk. The old one wakes, and runs on. The two evicted each other's catalog members and links, and shards stayed short of a replica. No answer was wrong.

**Cause.** A node knew that it was replaced only by another address in the map. Under a name the map does not change.

**Fix.** Every 3 s, a node that goes by a name asks one other whom that finds under it, by a fresh look-up (`catalog/namesake.go`). If that is another process, it asks up to 15.
It stops if some find a successor and none finds itself. A successor must have its place in the same catalog, on a disk that the witness has met, so [a wrong name that leads to a copy](wrong-names-to-a-copy-stop-real-nodes.md) of the cluster stops nobody.
The node notes that it was replaced. From then on it waits at its start, and takes no part until its peers find it under the name again.

**What was rejected.** To look its own name up: a pod's hosts file says itself for good. To exit for good: if all peers have an old answer, it is the successor that stops, and it must return by itself.

**Cost.** Two small requests and one connection for each node every 3 s, only under names. The old machine runs for a few seconds first, and may cost its successor a catalog member or some replicas, which are refilled.
While the peers' answers differ, both run. Two machines that share one IP address are not covered.

**Test.** `TestAMachineThatWasReplacedUnderItsNameStandsBackUntilItHasThatAgain` in `test/names`.
