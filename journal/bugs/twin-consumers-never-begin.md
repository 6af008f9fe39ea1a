# twin-consumers-never-begin

**State.** Fixed.

**Found by** an independent test of [the search for changes without a cursor](share-without-a-cursor-repeats.md), which had caused it.

**How it showed.** A topic on the fake broker took 7 s to read. Two consumers of the same new prefix copied nothing in 90 s.

**Cause.** Each claimed its share, which fenced the other off, and then searched the whole topic. By its first page the other had claimed again, so both searched for ever.

**Fix.** After a search, a consumer claims again under a new epoch, and reads the cursors again. It does not repeat the search: what was committed since came with a cursor.

**Tried.** To claim again with the same producer fails, as one that was fenced off stays so.

**Cost.** One more transaction at a share's first start.

**Test.** `TestATwinThatStartsDuringASearchOfATopicDoesNotWasteIt`.
