# restart-on-slow-clocks-erases-records

**State.** Fixed, in format 4. 1.0.0 has it.

**Found by** an independent test of the fix for [mended slow clocks](mended-slow-clocks-erase-records.md). Its script was lost, and written again from the name.

**How it showed.** After an outage of 50 s all nodes started on slow clocks, and a record got 70 s to live. All restarted once more on those clocks. The operator mended them and restarted all, and the record was erased after 20 s.
It was the same with one node down and only one slow clock, when the third node's return made the jump.

**Cause.** A lag was dated from the node's latest start at the earliest.

**Fix.** If most clocks were slow, [the lag is undated](slightly-slow-clocks-erase-records.md). And a start of all keeps the beginning of a lag that the nodes had noted, for as long as a clock is still ahead (`recallSkips` in `clock/skip.go`).

**Cost.** That of an undated lag. Beside [one fast clock](one-fast-clock-revives-old-ids.md), with a node down, the deadlines of earlier runs in that state may be put off too.

**Test.** `TestMendedClocksMayHaveBeenSlowAllAlong` and `TestATieOutlastsARestart` in `internal/engine/clock`.
