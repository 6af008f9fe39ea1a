# carried-time-swaps-a-cut

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** One node's clocks ran fast, behind links that were 3.6 s late outwards, and its time stayed 2.8 s ahead. A client's second write, to another shard and without a lineage, was logged 0.7 s before its first. A restore to a time between them had the second alone.

**Cause.** A node whose rows were late carried its time on by its own clock, up to 4 s past their vote (7aec08f6). An owner waits only 2 s for an early id.

**Fix.** That is undone.

**Cost.** [late-owner-still-tells-its-time](late-owner-still-tells-its-time.md) is as it was before.

**Test.** `TestAFastClockBehindASlowLinkGainsOnlyThePatience` in `internal/engine/clock`.
