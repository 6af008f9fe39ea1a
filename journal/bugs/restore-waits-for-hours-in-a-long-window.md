# restore-waits-for-hours-in-a-long-window

**State.** Fixed. It was never released.

**Found by** an independent test of the fixes of the clocks.

**How it showed.** The window is 6 hours, and the old cluster's time was 2 hours ahead of its clocks. The restore waits for 2 hours, where the manual says that it asks for `--was-ahead`.

**Cause.** `settleAhead` in `control/backup` counted on the new cluster's time jumping to the cut. It does so only for over half a window.

**Fix.** It counts on no shorter jump.

**Cost.** None.

**Test.** `TestARestoreAsksHowFarTheTimeWasAheadUnlessTheBackupTells` in `internal/control/backup`.
