# restore-of-mended-clocks

**State.** Fixed for ids that carry a lineage. For the others no fix is possible where nothing shows the error: the operator must then give `--was-ahead`.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** A cluster whose time is ahead of its mended clocks is backed up, cancels a write 15 s later, and is lost. After a restore on right clocks, a late copy of that write applied. 1.0.0 does that too.

**Cause.** The fence went by the cut and by wall clocks, and the old cluster's time had passed both.

**Fix.** A manifest says how far the time was ahead of most wall clocks. A restore waits until the new cluster's time is that far ahead of its own wall clocks and of the operator's.
It refuses, and asks for `--was-ahead`, if those have gone back by over 3 s since the last cut, or if it would wait for over an hour: the old clocks may have been slow, by years.

**What can't be fixed.** Clocks that were mended after the last cut (or with `--follow` in the 30 s before it), and have since passed it again. The backup and all clocks are then as if they had always been right, [as in a recovery](recovery-on-mended-clocks.md).

**Cost.** Such a restore waits for up to the error. If that is over half a window, the time jumps to the cut, and the wait is no longer than the cut's age.

**With a lineage.** Such an id names the history that it was made in, and [is fenced by that](../lineage.md#ids), with no clock. Without one, a lost id from a faster clock and a new id have the same bytes.

**Test.** `TestLineageFencesIDsFromAnyClock` in `internal/verify/sim`, and `TestRestoreFencesTheOldClustersIDsWhateverTheirClock` in `test`. `TestARestoreAsksHowFarTheTimeWasAheadUnlessTheBackupTells` in `internal/control/backup`.
