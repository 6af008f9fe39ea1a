# second-start-in-a-tie-erases-records

**State.** Fixed. No release has it.

**Found by** an independent test of the fixes for ties.

**How it showed.** Two nodes of three started after an outage, one on a slow clock, and a record got 60 s to live. Both were restarted, and the third returned. The record was erased after 20 s.

**Cause, fix and test.** Those of [restart-on-slow-clocks-erases-records](restart-on-slow-clocks-erases-records.md).
