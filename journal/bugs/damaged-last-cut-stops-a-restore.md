# damaged-last-cut-stops-a-restore

**State.** Fixed. No release had it in this form.

**Found by** an independent test of the fix for [restore-opens-though-it-sees-the-old-cluster](restore-opens-though-it-sees-the-old-cluster.md).

**How it showed.** A dead cluster's last manifest was damaged. Every restore of the cut before it said that the old cluster still ran.

**Cause.** The restore compared the list of cuts with the last sound manifest, so the damaged one passed for a new cut.

**Fix.** It compares with the cuts that it first listed.

**Cost.** None.

**Test.** `TestABackupThatMakesACutDuringARestoreStopsItAndGetsNoWord` in `control/backup`.
