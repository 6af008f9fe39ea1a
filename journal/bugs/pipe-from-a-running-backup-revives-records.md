# pipe-from-a-running-backup-revives-records

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** As in [import-pipe-revives-deleted-records](import-pipe-revives-deleted-records.md), a pipe from a backup was killed and repeated, and brought five spent vouchers back. The old cluster was idle, but its continuous backup still ran.

**Cause.** The import's name had the cut's time, and that backup makes a cut every two seconds. The earlier fix was tested only with a single backup.

**Fix.** The name leaves the time out. It still has all records and all queued follow-ups.

**Cost.** None.

**What is left.** A cut with other records is another file, and so another import. The manual says to give `--at` while the old cluster takes writes.

**Test.** `TestALaterCutWithTheSameRecordsIsTheSameImport` in `test`.
