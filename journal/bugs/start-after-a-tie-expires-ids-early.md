# start-after-a-tie-expires-ids-early

**State.** Fixed, in format 4.

**Found by** the simulator, in 1 of 8,000 seeds, and then shown on real processes.

**How it showed.** One node of three is down, and another's clock is slow or has slept, so the time is [held back](../wrong-clocks.md). A write applies. Then the running nodes stop, and most start on right clocks. The write's retry gets `EXPIRED` early, by as much as the time was behind: after 8 s of a window of 20. Nothing applies twice.

**Cause.** `takeFromWalls` in `engine/clock` took all of the gap for an outage, by which ids have aged. No disk said that the time was behind already.

**Fix.** Each note of the time says how far it may be behind the median of the wall clocks, as of when most were last heard. Starting nodes tell each other, and that much of the gap is a [skip](end-of-a-tie-drops-outcomes-early.md).

**Cost.** With one node of three down, a fast wall clock looks the same as a slow one beside a right one. If all then restart, [and nothing refutes it](one-fast-clock-revives-old-ids.md), an id that ended in the outage may get its outcome for one more window, where `EXPIRED` is owed. That outcome is true.

**Test.** `TestATieCostsNoIdItsWindowOrItsOutcome` in `internal/verify/sim`, and `TestASkipIsKeptAsLongAsTheOutcomesBeforeIt` in `internal/engine/clock`.
