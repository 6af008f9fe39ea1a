# overlooked-stall-hides-a-spell

**State.** Fixed. Only the draft of format 9 had the bug, and no answer was wrong. Rests were later taken out, and [their patch](../runs/rests.patch) has the fix and the test.

**Found by** a failure of `TestStarvedNodeIsOutOfTheWayAfterItsFirstStall` after an unrelated change had thrown its dice anew.

**How it showed.** A starved node that had overlooked one stall kept its shards for the whole spell. Another node took the backlog of one long stall for a second stall, and so rested longer than it needed to.

**Cause.** A stall had to be long beside the node's round trips, but a node's own stall lengthens those trips.

**Fix.** Each peer's least round trip sets the bar, and late rounds within 0.3 s of a stall count as part of that stall (`liveness/stall.go`). [The design's page](../first-stall.md) has the figures.

**Test.** `TestLoneStallsMoveShardsOnlyOnce` in the simulator fails without the fix. The overlooked spell showed only with some dice, and has no story of its own.
