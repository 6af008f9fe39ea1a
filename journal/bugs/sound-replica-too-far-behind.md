# sound-replica-too-far-behind

**State.** Fixed for copies that lack only events.

**Found by** reading the design for mending [holes](../holes.md).

**How it showed.** Two copies of a shard had holes. The third was sound, but had been away for longer than their long logs reached. It mended neither. `shard recover` started from it, and gave up the later writes.

**Cause.** A damaged replica completes an older snapshot from its own long log (`AppliedSince` in `core/mend.go`), and had no other source.

**Fix.** It [gets just the missing events](../holes.md#filling-in-single-events) from the others. If nobody has one of them, a forced recovery starts from the damaged copy with the longest log, and gives up only that event.

**What is left.** A copy with a bad block may lack anything, so only a snapshot mends it. If a majority have bad blocks, and the sound copy is beyond their long logs, no node has the state after the later writes, or the entries that made it.
The recovery says from when writes may be missing.

**Cost.** One round trip for each hole.

**Test.** `TestAReplicaBeyondTheLongLogFillsTheHolesOfTheOthers` and `TestHolesAreNotFilledFromAnEarlierHistoryOfTheirName` on real nodes. They delete the long logs, in place of waiting for them to move on.
