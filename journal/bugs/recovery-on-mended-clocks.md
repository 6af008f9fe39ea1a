# recovery-on-mended-clocks

**State.** Fixed, but for the cases below.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** A cluster starts on fast clocks, which are mended at once, so its time is ahead of them. One node is down for 35 s while the others decide writes, and those lose their disks.
After `shard recover`, a cancelled write applied, and an acknowledged one got another result. 1.0.0 does that too.

**Cause.** The time resumed from the survivor's log, which was later than the wall clocks. So the time that it was away was not counted, and the fence was too early.

**Fix.** A node's note of the time says how far that was ahead of most wall clocks. After a start, a fence is at least that far ahead of them (`clock/latest.go`).

**Left.** The survivor must have seen the mended clocks. And once the wall clocks have passed its log, only as much counts as a gap explains: the rest may be
slow clocks that were mended, and would close the shard for as long as they were slow. So a cluster that was founded on fast clocks, or mended them after the wait and a window, is covered only if the survivor was away for less than the error.

**Cost.** Such a recovery waits for as long as the survivor was away, and at most for the error. It needs format 4.

**Test.** `TestAFenceCoversTheTimeAwayOnMendedClocks` and `TestSlowClocksThatWereMendedDoNotPutAFenceAhead` in `internal/engine/clock`.
The case on real processes passed 14 runs of 15. In the other, the node that was asked gave no answer at all after the recovery. Its logs were not kept, and the cause is not known.
