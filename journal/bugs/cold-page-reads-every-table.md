# cold-page-reads-every-table

**State.** Open. No page is wrong.

**Found by** [an independent test of lists](../runs/lists-and-diagnosis.md).

**How it shows.** Among two million records on a slow disk, with the store's files dropped from the cache, a page from a new place took 194 to 270 ms. The aim is 100.
Beside eight listers on two crowded cores, the p99 of writes went from 52 to 97 ms, and from 62 to 73.

**Cause.** Keys are hashed, and a table's filter knows only whole keys. So a page reads a pack from each table of each shard, however few records it has.

**To try.** A filter of prefixes in each table, which changes the format. [The design](../lists.md) has the options that lost.

**Test.** `test/known/cold-page-reads-every-table` counts the reads, and is expected to fail. Nothing tests the waits of the writes.
