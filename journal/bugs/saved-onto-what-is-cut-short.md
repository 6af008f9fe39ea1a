# saved-onto-what-is-cut-short

**State.** Fixed, but for damage that leaves an object's size and date as they were, and comes after it was last written or read.

**Found by** [an independent test of backups](../runs/backups.md), after 1.1.0.

**How it showed.** In three ways, a cut was called saved and did not restore.

1. `backup --job` is killed, one of its images is cut short at the destination, and it is run again. It says "saved", and exits 0.
2. An image of `--follow` is cut short, and the tool is restarted. If reading back has not reached that image in a minute, it says "saved".
3. An image is there, but every read of it fails. A minute after a restart, the tool says "saved" between two reports of that failure, however small the backup.

**Cause.** Images of an earlier run, and all that was not yet read back, were checked only by name. And the minute ran whether anything was being read or not.

**Fix.** An object's name has its stored size, and each look for the name compares it, at no further request. The minute counts only within one reading, so a failure begins it anew.

**Second fix.** A restarted `--job` reads the images that it inherits, and a restarted `--follow` [reads its last cut back](saved-before-it-is-read-back.md). That left out the images that an earlier `--follow` had taken for a cut which it never made.
If it was killed before its first cut, and a bit of such an image flipped, the next run called a cut saved on that image. 1.3.0 has this case. Every run now reads the images that it inherits before it adopts them (`readOffers` in `backup/offers.go`).
It makes no cut meanwhile, which matters only if many images were waiting for one.

So a cut is called saved only if this run, or a worker beside it, has written or read all that the cut needs.

**Third fix.** An object that something overwrote with other bytes of the same size was still found only by the next reading. That rests 200 times as long as it took, so a backup that takes an hour to read could go eight days without one.
But the list that looks for names and sizes also has each object's date of modification. An object whose date has changed since an earlier list is now read at once (`Dates` in `archive/audit.go`). On real programs, a changed byte
of an image was found after 5 s, and after 45 s without the fix. The first is bound by the next list, and the second grows with the backup.
One list reads at most 16 objects, or a copy that renewed all dates would hold up the lists for hours. A change between an object's writing and its first list is left to the reading.

**What can't be fixed.** Take two destinations that hold the same bytes when an object is read, and let the disk of one flip a bit of it a moment later. Both give the same answer to every request until the object is read again.
To read everything before each cut would only shorten that time. A continuous backup finds such damage at its next reading, and `waybill backup verify` at once.

**Not built.** Parity objects would let a restore do without any one bad object, and a metric could give the age of the oldest reading. The first is a new kind of object in every backup, and the second only warns. Neither finds the damage sooner.

**Cost.** A restarted backup reads all that it inherits before it calls a cut saved. A continuous one keeps each object's name and date in memory, about 150 bytes.

**Tests.** `TestAListShowsWhatIsCutShort` and `TestNoCutIsCommittedOntoWhatIsCutShort` in `control/backup/archive`, and `TestNoCutIsCalledSavedWhileReadingBackFails` and `TestAContinuousBackupGoesOnOnlyFromImagesThatAreWhole` in `control/backup`.
The dates have `TestAListingFindsAnObjectThatWasOverwritten` and `TestNewDatesAloneCostOneReadingInShortSteps` there.
`test/known/saved-onto-what-is-cut-short` shows what is left, and is expected to fail.
