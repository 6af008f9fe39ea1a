# outbox-room-leaks

**State.** Fixed.

**Found by** an independent test of the second round of fixes to the Go library.

**How.** The Go outbox kept in Path.room what it needed to empty. On a full disk it gave some of that up for each append or rewrite, and a log that went on growing took it.
A device had queued 1,500 writes offline, the disk was full, and another program logged 4 MB a second. Over 1,000 were never sent. After a kill between a commit's two writes, it could not even open on such a disk.

**Cause.** It freed blocks and then asked for them again. Only blocks that are never freed are safe. [Giving up less at a time](outbox-gives-its-room-away.md) was enough only beside 400 KB a second.

**Fix.** The room is now zeros at the end of both files, and Path.room is gone. If the disk has no room for a new file, each is rewritten or mended in place. That tears at most one, while the other is whole and synced, as an append does.

The SQLite outboxes had it too: beside such a log, Python's stopped after 183 of 1,500 writes. Each id and result made its row longer, and each new page cost a quarter of the room.
A row now has blanks for both from its put on, and keeps its length. A large row still drew on the room: SQLite wrote its new pages before it freed the old, and journalled them all.
Now it is emptied first, in the same commit, and a put makes the journal long enough.

**Cost.** In Go, each file is about 300 KB longer than its records. In SQLite, about 600 bytes a write, and as much room, and the journal is 64 KiB longer than the largest write.
Rows that 1.0.0 queued still draw on the room. On a file system that needs room to overwrite, as Btrfs does, room must still be freed before it is used. That has not been tested.

**Test.** `TestAnOutboxEmptiesBesideALog` in `client/outbox`, `TestALossOfPowerInARewriteInPlaceLosesNothing` below it, and the conformance cases `outbox-beside-a-log` and `outbox-large-beside-a-log`.
