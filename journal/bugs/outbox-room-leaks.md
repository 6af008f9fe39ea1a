# outbox-room-leaks

**State.** Open.

**Found by** an independent test of the second round of fixes to the Go library.

**How it showed.** The outbox keeps in Path.room what it needs to empty. On a full disk it gives some of that up for each append or rewrite, and more than it uses.
A log that goes on growing takes the rest, so the room only shrinks. Here a device has queued 1,500 writes offline, the disk is full,
and another program logs 4 MB a second. Online again, the application acts on each result and forgets it, 50 a second.

**Cause.** client/outbox/room.go:64 and :71 free blocks and then ask for them again. Each bite is at least 72 KiB (mirror.AppendSize), a rewrite frees the size of the queue, and what the other program takes meanwhile never comes back. Only blocks that are never freed are safe, as with writing into the room's file and renaming it.

**Fix.** [Giving up less at a time](outbox-gives-its-room-away.md) was enough beside 400 KB a second. Reusing blocks without freeing them has not been tried.

**Test.** `test/known/outbox-room-leaks`, which is expected to fail.
