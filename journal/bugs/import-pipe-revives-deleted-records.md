# import-pipe-revives-deleted-records

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** `export --events --from BACKUP | import -` was killed, clients spent five vouchers by deleting them, and the same command then brought all five back.

**Cause.** The shards know a file by a hash, and count its pieces. Both depended on the file's order, and an export has another order each time.

**Fix.** The name is now a sum over the pieces, with each piece's fields sorted, and each shard gets its pieces in the order of their keys. An export also prints the queued follow-ups of different shards in a fixed order, as theirs can change a record.
Each shard is first asked for a mark under the name that 1.4.0 would have used. If it has one, that import goes on in the file's order.

To print a cut in a fixed order would have mended only this pipe, and not a sorted file. To keep each shard's order in memory would take 12 bytes for every record of the file, so the order goes to a second temporary file.

**Cost.** Each shard takes one more request, and the command reads each piece from its temporary file by itself. A million rows take [a fifth longer](../runs/after-1.4.0.md#what-the-fixes-cost).

**What is left.** An import that 1.4.0 began is recognized only in the order that it had then. Its name has no trace of anything else.

**Test.** `TestAFileInAnotherOrderIsTheSameImport` and `TestAnImportThatTheLastReleaseBeganFinishesOnce` in `test`.
