# stale-reads-idle-an-overloaded-node

**State.** Fixed.

**Found by** [an independent test](../runs/settings-and-stale-reads.md).

**How it showed.** 40 clients with 256 stale reads of histories each got 17,000 to 19,000 a second, and 54,000 to 120,000 with strong reads. Their node made 40 rounds a second.

**Cause.** An overloaded node waits between rounds, unless reads lack memory. Stale reads have a room of their own, which that rule did not look at.

**Fix.** It does now. The same load got 43,000 and 99,000 a second. The machine was crowded, and one spell before the fix reached 47,000, so trust the rounds: about 300 a second.

**Test.** `TestOverloadedNodeDoesNotGatherWhileStaleReadsLackRoom`.
