# damaged-linked-backup-is-passed-over

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the fix of [named-link-hides-backups](named-link-hides-backups.md), which left it.

**How it showed.** The latest backup was behind a link that an operator had named, and its only manifest was damaged. `restore --cluster ID` restored $40 of $80, and said nothing of it.

**Cause.** With no sound manifest, the folder's name was taken for the cluster's id, so the series passed for another cluster's.

**Fix.** It counts as the named cluster's, and the restore says so. If it is the latest it stops the restore, as in the cluster's own folder. Without `--cluster` the restore still asks for that.
`verify` and `restore` now also name what they pass over where a series should be, if it is a link or a cluster's folder, as behind a link to a whole destination.

**Cost.** Another cluster's backup that is later, and is damaged so, stops the restore too. Remove it, or give `--at`.

**Test.** `TestBackupsCountUnderAnyNameOfTheirFolder` in `backup`, and `TestASeriesIsFoundThroughLinksAndOnce` in `archive`.
