# ready-while-its-shard-moves-away

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the operator's tools.

**How it showed.** While a shard was being copied to other nodes, its old ones got new disks, one at a time. Every `/readyz` gave 200 before each step, and every copy was lost. `status` and `settled` were right throughout.

**Cause.** Readiness went by the placement, and not by who votes. Nothing refills a voter that is about to go, and an empty node does not know that it is one.

**Fix.** A node on a new disk asks the owners, and is not ready while any has its earlier disk as a voter (`node/missed.go`). It notes the all-clear in its data, so it asks once for each disk, and founders never do.
A replica that votes also counts for readiness wherever its shard is placed: when it is behind, or has no owner (`core/health.go`).

**Cost.** Such a node is not ready until those moves end. Any other new disk is ready up to a second later, and [not while some shard has no owner](new-disk-ready-while-shard-is-ownerless.md).

**Test.** `TestVoterThatIsMovingAwayIsNotReadyOnANewDisk` in `test`. That of [its remnant](leaving-voter-ready-while-behind.md) covers voters that keep their disks.
