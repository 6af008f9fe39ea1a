# named-link-hides-backups

**State.** Fixed. 1.0.0 has it, as it follows no link.

**Found by** a reading of the fix of [link-to-a-cluster-stops-restore](link-to-a-cluster-stops-restore.md), which brought it back.

**How it showed.** The destination had a cluster's folder, and a link `newer` to that cluster's later backups on another volume. `verify` and `restore` said nothing of the link, and the restore had $40 of $80.

**Cause.** A link that was not named as a cluster's id was taken for a second name of something that is listed anyway. And a restore went by a folder's name, so `--cluster` with the id also left out a folder that had been renamed.

**Fix.** Such a link counts for each series that is not listed already. If it leads nowhere, both verbs say so and go on. A series in a folder that is not named as an id belongs to the cluster that its manifest names.

**Cost.** A link to another cluster's backups makes a restore ask for `--cluster`, and one to a folder that may not be read fails it, as those folders themselves would.

**Test.** `TestBackupsCountUnderAnyNameOfTheirFolder` in `backup`, and `TestASeriesIsFoundThroughLinksAndOnce` in `archive`.
