# oldest-races-the-trimming

**State.** Fixed. No release had it.

**Found by** [an independent test of the long log](../runs/long-log.md).

**How it showed.** On a cluster older than `keep-log`, 3 of 25 runs of `waybill changes` got `TRIMMED` within 3 s. And after a disk was replaced, `status` showed a log of 90 s as one of 4 s.

**Cause.** A start from `oldest` took the very volume that was to go next. And a copy's volume counts as old as its newest entry, which is right for deleting it, but not for the reach.

**Fix.** Such a start leaves out the volumes that are within a minute of the log's end, or an eighth of the log if that is less. The end is `keep-log` ago, or the last volume that went for room.
A bisection over the volumes finds the place. A log that is not near its end is read whole. A copy notes when its first entry was made.

**What is left.** A consumer that needs over a minute for a turn of its shards can still be overtaken, and is told so. So can one whose log gives up much at once, or is first short of room just then.

**Tests.** `TestAReaderOfTheOldestStartsAheadOfTheTrimming` and `TestACopyReachesAsFarBackAsItsOriginal` in `storage/longlog`.
