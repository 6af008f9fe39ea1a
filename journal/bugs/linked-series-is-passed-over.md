# linked-series-is-passed-over

**State.** Fixed. 1.0.0 has the same code.

**Found by** an independent test of the operator's tools.

**How it showed.** The folder `follow` had been moved to a larger volume, and linked. `backup --follow` saved through the link, `verify` passed, and `restore` took an older backup in silence: $40 of $80.

**Cause.** Writes followed links, and the listing of a directory did not.

**Fix.** The listing follows them. A link that is named as a cluster or a series, and leads nowhere, is an error. So is an entry that can't be read, which was left out too.

**Cost.** Such a link must be mended or removed before a restore. The error names it.

**Test.** `TestASeriesIsFoundThroughLinksAndOnce` in `internal/control/backup/archive`.
