# restore-of-mended-clocks

**State.** Fixed, but for the cases below.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** A cluster whose time is ahead of its mended clocks is backed up, cancels a write 15 s later, and is lost. After a restore on right clocks, a late copy of that write applied. 1.0.0 does that too.

**Cause.** The fence went by the cut and by wall clocks, and the old cluster's time had passed both.

**Fix.** A manifest says how far the time was ahead of most wall clocks. A restore waits until the new cluster's time is that far ahead of the operator's clock.

**Left.** A backup can't know of clocks that were mended after its last cut, or with `--follow` in the 30 s before it. Once the operator's clock has passed the last cut, at most an hour counts: the old clocks may have been slow, by years.

**Cost.** Such a restore waits for up to the error. If that is over half a window, the time jumps to the cut, and the wait is no longer than the cut's age.

**Test.** `TestARestoreWaitsForATimeThatWasAheadOfItsClocks` in `internal/control/backup`.
