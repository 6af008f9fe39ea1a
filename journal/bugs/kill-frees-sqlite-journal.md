# kill-frees-sqlite-journal

**State.** Fixed.

**Found by** an independent test of the fixes to the clients.

**How it showed.** A Python outbox was killed in a commit, on a full disk, beside a log that took what was free at once. Every later open failed with `OutboxFull`. Nothing was lost.

**Cause.** Setting `journal_mode = PERSIST` reads the file first, which rolls the commit back in the default mode. That deleted the journal, whose length is [room that the outbox keeps](outbox-room-leaks.md). Java and TypeScript did the same.

**Fix.** All three set the mode under `locking_mode = EXCLUSIVE`, in which SQLite zeroes the journal's header and keeps the file. They then go back to normal locking.

**Cost.** None. Another program that opens the file first after such a kill still deletes the journal. So may Android, which opens it before the library sets anything; that has not been tested.

**Test.** The conformance case `outbox-keeps-its-journal`.
