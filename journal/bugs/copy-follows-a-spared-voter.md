# copy-follows-a-spared-voter

**State.** Fixed, unless the copy has moved the shard: see [copy-meets-only-new-disks](copy-meets-only-new-disks.md). No release has it.

**Found by** the simulator's seeds 6050000000024001303, 1596, 1863 and 1935 of the same 2,000.

**How it showed.** n1 is sidelined, and the cluster is copied. The copies of n2 and n3 serve without it. In the original it stands in for n3, and leads. The copy of n3 comes back, and **applied n1's entries on top of its own**.

**Cause.** A voter that is spared is not noted as skipped, so that its return costs no election. Nothing then made n3 ask n2, which alone had run in both histories.

**Fix.** A voter that a replica's log has as sidelined may lead it only once a player has told of its return, or is gone (`shard/stranger.go`).
One that is reinstated while its node runs on another disk is noted as skipped (`shard/vouch.go`).

**Cost.** A replica that has missed a reinstatement drops that voter's first message, and waits if all the other players are down.

**Test.** `TestCopyFollowsNoVoterThatItSpared` in `internal/verify/sim`, and the planted bugs `fork-follows-a-sidelined-voter` and `fork-reinstates-a-voter-unseen`.

**Since.** [Sidelining was taken out](../no-sidelining.md), and this fix and its test went with it.
