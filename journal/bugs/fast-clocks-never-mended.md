# fast-clocks-never-mended

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** It is what is left of [cold-start-on-fast-clocks](cold-start-on-fast-clocks.md). If all nodes start with most wall clocks fast, and those are not mended within an eighth of their error or 10 minutes, records and ids expire early.

**Cause.** Nothing tells that from a real outage of that length, which must end with no operator.

**Fix, in 1.1.0.** The wait mended the rest. [Wrong clocks](../wrong-clocks.md) shows why no more is possible.

**Now.** The odometer skips all that a start adds to the time, so no wall clock ends a record. Ids from before still expire at once, but with their results.

**Test.** `TestNoStartOnWrongClocksCostsARecordItsLife` and `TestStartOnFastClocksLosesNoResult` in `internal/verify/sim`.
