# one-start-past-2200-ends-writes

**State.** Open. Nothing is lost, and records can be read.

**Found by** an independent test of wrong clocks.

**How it showed.** All nodes started once on clocks that showed the year 2210. With the clocks mended, an id from the cluster's `now` was `INVALID`, and one from the true time `EXPIRED`.

**Cause.** Cluster time takes the vote on the wall clocks with no upper bound, and never goes back. But a `seq` must lie before 2200.

**Not tried yet.** A node whose wall clock is within some years of that end could give no row.

**Test.** `test/known/one-start-past-2200-ends-writes` is expected to fail.
