# restore-opens-though-it-sees-the-old-cluster

**State.** Fixed. 1.4.0 opens too, as it does not look at the cuts.

**Found by** an independent test of the operator's tools.

**How it showed.** A site's power returned while its backup was being restored at another, which shared only the destination. The restore said that the old backup was saving cuts, and opened all the same. One id then had two outcomes.

**Cause.** It looked at the destination only after the step that can't be undone. Before that step it only asked at the old addresses.

**Fix.** A new cut of any cluster that it replaces now stops the restore as an answer from a node does, and the new cluster stays closed.

An independent test of that fix found that a damaged last manifest passed for a new cut, and so stopped every restore. The restore now compares with the cuts that it first listed.

**Cost.** A retired cluster goes on making cuts. If the restore can't reach that cluster, the operator must stop its backup first.

**Test.** `TestABackupThatMakesACutDuringARestoreStopsItAndGetsNoWord` in `control/backup`.
