# passing-read-errors-empty-nodes

**State.** Fixed. It was in no release.

**Found by** an independent test of the fix for [unreadable-block-never-mended](unreadable-block-never-mended.md).

**How it showed.** The storage under all nodes fails reads for 2 to 5 s, and loses nothing. Each node that read meanwhile sets all its data aside, and the cluster is down until `waybill salvage`.

**Cause.** Two `EIO`s, microseconds apart, made a bad sector. Nothing asked whether the error lasts, or whether other sectors can be read.

**Fix.** A bare `EIO` is never damage. Only `node/sector.go` calls a sector bad, after it has failed for 10 s in which the disk has kept returning the start of the identity or of a log file, past the kernel's cache.
If the disk returns none of those, the node only starts again, however long that lasts.

**Cost.** Each process that meets a bad sector waits 10 s for it, once for each file, so mending takes 10 to 30 s longer. An outage of over 10 s that spares the identity or the log, as when the store has a volume of its own, still passes for damage.

**Test.** `TestOnlyALastingErrorOnADiskThatAnswersIsABadSector` and `TestLogIsDistrustedForItsFolderButNotForADiskThatIsAway` (`node`).
