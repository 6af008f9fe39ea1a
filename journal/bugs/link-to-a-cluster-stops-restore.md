# link-to-a-cluster-stops-restore

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [linked-series-is-passed-over](linked-series-is-passed-over.md), which caused it.

**How it showed.** With a link `production` beside the cluster's folder, `restore` found backups of several clusters, and refused. Any dead link there failed it too.

**Cause.** Every link counted as a cluster's folder.

**Fix.** Only one that is named as a cluster's id does. That [hid backups](named-link-hides-backups.md), so any other now counts for the series that only it leads to.

**Cost.** None.

**Test.** `TestASeriesIsFoundThroughLinksAndOnce` in `internal/control/backup/archive`.
