# slightly-slow-clocks-erase-records

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the fix for [mended slow clocks](mended-slow-clocks-erase-records.md). Its script was lost, and written again from the name.

**How it showed.** After an outage of 50 s all nodes started on clocks that were 45 s slow, and a record got 60 s to live. The operator mended the clocks and restarted all, as the documents say. The record was erased after 15 s.

**Cause.** A lag was dated from when most wall clocks last agreed with the time. Clocks that are slow by less than the outage set the time, so they agree with it until they are mended.

**Fix, in 1.1.0.** Once most wall clocks are over 3 s ahead of the time, the lag is **undated**: nothing tells when it began, so every deadline from before the jump makes up for it (`clock/skip.go`).
Any less may be one wrong clock's doing, and is dated as before. So a record may still lose up to 3 s. A lower bound was weighed, and not tried: one wrong clock could then put off every deadline.

A restored cluster forgets the jumps that it made before its fence. They would put off all the restored deadlines, which were not made from its time.

**Cost, in 1.1.0.** After such a jump, records from before the clocks went wrong also outlast their `expiresAt` by it. They were that late already while the time was behind, and now stay so.
The same goes for a lag that a suspension left, unseen by the monotonic clocks. The simulator's checker allows for this once it has itself seen most wall clocks 2.5 s ahead of a node's time, and most have been wrong or [one was left behind](one-paused-machine-puts-off-all-deadlines.md).

**Now.** The odometer skips any gain of over a second.

**Test.** `TestMendedClocksCostNoRecordItsLife` in `internal/verify/sim`.
