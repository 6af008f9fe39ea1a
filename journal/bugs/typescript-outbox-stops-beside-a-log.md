# typescript-outbox-stops-beside-a-log

**State.** Fixed. Versions 1.3.0 and 1.4.0 have the bug.

**Found by** an independent test of the outboxes.

**How it showed.** A TypeScript outbox had 1,500 writes, and another program kept filling the disk. After a few hundred results `FILE-room` was empty, and the outbox sent no more. Nothing was lost.

**Cause.** SQLite's journal was kept at 320 KiB, but one commit changes up to 1,000 rows, and needed 1.4 MiB. The outbox then freed its room piece by piece, and the other program took each piece.
The case `outbox-beside-a-log` has only 150 writes, which fit.

**Fix.** The journal is kept as long as the file's used pages, up to 4 MiB and the largest row, as in Python.

**Cost.** A large backlog takes up to 4 MiB more disk.

**What is left.** In all three libraries on SQLite, the index can grow by a page or two as results are saved. That comes from `FILE-room`, and a program that never pauses may take it first.

**Test.** The conformance case `outbox-needs-no-more-disk` requires that sending a backlog does not lengthen the journal.
