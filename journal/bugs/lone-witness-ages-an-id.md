# lone-witness-ages-an-id

**State.** Fixed, in format 4.

**Found by** an independent test of the fixes for jumps.

**How it showed.** As [lone-witness-hides-a-lag](lone-witness-hides-a-lag.md), but the time jumped before all three were stopped. After their start a retry got `EXPIRED`, 21 s into a window of 60.

**Cause.** Ids are spared for a jump by no more than the gap, which was only the time that no node had witnessed. The one that was cut off had witnessed most of the jump.

**Fix.** The gap of a start also covers a jump that most have made, if a node still had that in its own gap (`recallSkips` in `clock/skip.go`). That part is believed, so nothing waits for it.
That held only [just after the jump](lone-witness-ages-an-id-later.md), at first.

**Cost.** If that node stopped before the others, outcomes may be kept longer by the jump once more.

**Test.** `TestALoneWitnessAgesNoId` in `internal/verify/sim`.
