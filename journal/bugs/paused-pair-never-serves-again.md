# paused-pair-never-serves-again

**State.** Fixed, also for [a longer pause](long-pause-stops-a-minority.md), where half of the nodes run.

**Found by** an independent test of the fixes for wrong clocks, which brought it. It was never released.

**How it showed.** Three nodes of five are down. The other two hold a shard's majority, and are paused together for 2.5 s, with right clocks. They answer `NOT_SERVING` until a third is back.

**Cause.** Any pause of 2 s may be a leap, and `find` in `engine/clock` let no minority go on after one.

**Fix.** A few that agree go on after a second, while their pauses since a majority was heard add up to half the window's grace at most. The pauses stay in their lead, so nothing is erased or expired by them.

**Cost.** If it was a leap, the time of those few is ahead by it, 30 s at most by default, until they hear the others.

**Test.** `TestLastOwnersArePausedTogether` in `internal/verify/sim`, and `TestAFewGoOnAfterShortPausesButDestroyNothingByThem` in `internal/engine/clock`.
