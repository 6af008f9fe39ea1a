# reprinted-records-hide-a-delete

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** `changes --from records --cursor-file` was killed while it printed a page. One of those records was then deleted. The next run printed other records, and the deletion never came.

**Cause.** The verb printed first, and after a crash asked again. But each piece of records comes from a new snapshot, and changes to keys that are not copied yet are dropped.

**Fix.** The file holds the page's lines after its new cursor until they are printed, and a start prints what it finds there. All pages are treated so: one without a record may still have ended a shard's copy, and hold the first write to a key that goes again.
A second file would have outlived a cursor that the user deletes.

**Cost.** Each page with changes is also written to the file, with two more syncs. The file is private while it holds lines.

**Test.** `TestThePageThatWasBeingPrintedIsPrintedAgain`.
