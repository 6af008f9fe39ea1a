# one-start-past-2200-ends-writes

**State.** Fixed.

**Found by** an independent test of wrong clocks.

**How it showed.** All nodes started once on clocks that showed the year 2210. With the clocks mended, an id from the cluster's `now` was `INVALID`, and one from the true time `EXPIRED`.

**Cause.** Cluster time takes the vote on the wall clocks with no upper bound, and never goes back. But a `seq` must lie before 2200.

**Fix.** A wall clock that shows a year past 2100 counts as one that was never set. So the time resumes from where it stopped, as on slow clocks.

**Cost.** None before 2100. A cluster whose time has already passed 2200 must still be restored from a backup.

**Test.** `TestAStartOnClocksNearTheEndOfIDsLeavesTheTimeAsItWas` in `internal/engine/clock`.
