# emptied-sqlite-outbox-opens

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** An outbox's file holds six writes that were queued offline, and is cut to no bytes, as a repair of the file system may leave it.
"A damaged one stops and says so", but the Python, Java and TypeScript outboxes take it for a new one. The writes are lost in
silence, and numbers are given out again. A file that is cut to one byte fares the same.

**Cause**, by the lines of 1.0.0. SQLite takes such a file for a new database, and CREATE TABLE IF NOT EXISTS goes on: queue.py:29, Queue.java:18, queue.ts:21. `user_version` is set, and never read.
A fix must also make a new file whole by a rename, as a crash in the first open can leave an empty one too. The Go sibling is emptied-outbox-opens.

**Fix.** A new file is made whole, by a rename, and one that is shorter than a page is damaged. The file's version is checked too.

**Cost.** An empty file that 1.0.0 left by a crash in its very first open must be moved aside.

**Test.** `outbox-emptied` in `clients/conformance`.
