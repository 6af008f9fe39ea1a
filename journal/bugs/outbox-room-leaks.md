# outbox-room-leaks

**State.** Open in Go. Fixed in Java, Python and TypeScript.

**Found by** an independent test of the second round of fixes to the Go library.

**How it showed.** The outbox keeps in Path.room what it needs to empty. On a full disk it gives some of that up for each append or rewrite, and more than it uses.
A log that goes on growing takes the rest, so the room only shrinks. Here a device has queued 1,500 writes offline, the disk is full,
and another program logs 4 MB a second. Online again, the application acts on each result and forgets it, 50 a second.

**Cause.** client/outbox/room.go:64 and :71 free blocks and then ask for them again. Each bite is at least 72 KiB (mirror.AppendSize), a rewrite frees the size of the queue, and what the other program takes meanwhile never comes back. Only blocks that are never freed are safe, as with writing into the room's file and renaming it.

**Fix.** [Giving up less at a time](outbox-gives-its-room-away.md) was enough beside 400 KB a second. Reusing blocks without freeing them has not been tried.

The SQLite outboxes had it too: beside such a log, Python's stopped after 183 of 1,500 writes. Each id and result made its row longer, and each new page cost a quarter of the room.
A row now has blanks for both from its put on, and keeps its length, at the cost of about 600 bytes a write, and as much room. Only a commit that is larger than all before it still draws on the room,
as do the rows that 1.0.0 queued.

**Test.** `test/known/outbox-room-leaks`, which is expected to fail, and the conformance case `outbox-beside-a-log`.
