# outbox-lock-lost-by-a-read

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** "One process holds the lock, as two would each give a write an id." That lock is SQLite's POSIX lock, which a process loses
as soon as it closes ANY descriptor of the file. A program with ten writes queued offline reads its own outbox's file once (as
a bug report, a checksum or a walk over its folder would). A second copy of the program is then let in, and when the
network is back both send the queue, each under ids of its own: the writes apply twice.

**Cause**, by the lines of 1.0.0. The only lock is SQLite's POSIX record lock, which the kernel drops when the process closes any descriptor of the file; in locking_mode EXCLUSIVE SQLite never takes it again or rereads the file.
clients/python/waybill/queue.py:10; clients/java/.../Queue.java:18; clients/typescript/src/queue.ts:21. No document warns of it.

**Fix.** The lock is on a file of its own, and the outbox's file names the process that has it, which on Linux keeps others out while that runs. Each commit also checks that no other process has made one, so if both fail the first program stops.

**Cost.** A file beside the outbox's, and a commit at its close.

**Test.** `outbox-second-program` in `clients/conformance`.
