# mended-slow-clocks-erase-records

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the fixes for ties, which had missed it.

**How it showed.** All nodes started on slow clocks after an outage, and a record got 60 s to live. The operator mended the clocks and restarted all, as the documents say. The record was erased after 18 s.

**Cause.** Only deadlines that were set after the lag was first seen made up for the jump.

**Fix.** All do that were set since most wall clocks last agreed with the time, or since the node's start (`clock/skip.go`). That missed [clocks that are only a little slow](slightly-slow-clocks-erase-records.md), and [a restart on the same slow clocks](restart-on-slow-clocks-erases-records.md).

**Cost.** Some records that were not affected live longer by the jump.

**Test.** `TestALagMayHaveBegunBeforeItShowed` in `internal/engine/clock`.
