# half-mended-clock-ages-an-id

**State.** Fixed, in format 4. 1.0.0 has it too.

**Found by** an independent test of the fixes for clocks. The fix for [lone-witness-ages-an-id-later](lone-witness-ages-an-id-later.md) had brought it back.

**How it showed.** One node ran on alone, cut off, and the other two started with one clock slow. That was half mended: the time jumped by 32 s, and was still 55 s behind.
All three were stopped, and started on right clocks. A retry got `EXPIRED`, 8 s into a window of 30.

**Cause.** A start of all counts a jump until some node has witnessed a window since its end. That end was in the lagging time, and the witness had the true one. So a jump of seconds ago looked a window old.

**Fix.** The end is put later by as much as the time may still have been behind, by the account of the node that tells of the jump (`recallSkips` in `clock/skip.go`).

**Cost.** If that node stopped while clocks disagreed, its jump counts for longer, by their difference. A start of all in that time spares ids and outcomes for the jump once more.

**Test.** `TestAHalfMendedClockAgesNoId` in `internal/verify/sim`. `TestAnOldJumpRevivesNoId` holds the other side: an old jump does not count.
