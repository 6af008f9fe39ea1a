# through-passes-a-change

**State.** Fixed.

**Found by** [an independent test](../runs/promises-1.2.0.md), on real nodes under faults.

**How it showed.** The schema says that a consumer has every change that was acknowledged before a page's `through`.
An owner woke from a pause of 1.4 s, and a page's `through` passed 36 writes of its successor, by about 0.3 s. They came in later pages. So did 5 to 30 after 11 of 20 silent cuts.

**Cause.** Without `until`, a pass took an owner's word that its log was whole. One that was replaced may not know yet.
A start from `NOW` took the end of such a log too, or of a follower's, and so could give changes from before it.

**Fix.** A shard counts as read up to its last entry, or up to its replica's latest proof, which it keeps for stale reads anyway. A start from `NOW` waits for new proofs, as a list does.
A proof has a moment of the node's own clock. To take its age from the cluster's time would be wrong after a jump, so the node remembers both readings for 8 s (`stale.Dates`).
We did not try an entry or a proof for each page: either would keep thousands of idle shards busy, ten times a second.

**Cost.** While a shard is idle, `through` and the lag's metric trail by up to 5 s. Changes come no later, and `until` is as quick as it was. A start from `NOW` takes a round trip to a majority. A reply between nodes has one more number for each shard.

**Test.** `TestAReplacedOwnerTakesThroughPastNoChange`, `TestThroughFollowsTheTimeInAnIdleShard` and `TestOnlyANewProofMakesATipCurrent` in the simulator; `TestAStartAtThePresentTakesNoOwnersWord`.
