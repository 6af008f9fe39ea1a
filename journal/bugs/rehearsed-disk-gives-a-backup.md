# rehearsed-disk-gives-a-backup

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery was rehearsed on a copy of n3, and ended while that was the only voter. n3 was then started on the copy by mistake. It refused reads, but served `backup` and `export`. That cut was the newest and sound, and its restore lost an acknowledged write.

**Cause.** A new generation with too few voters refuses clients, but could still be copied (`core/backup.go`).

**Fix.** It can't be now. Two such disks still [serve their data](two-rehearsed-disks-overrule-most-nodes.md), to a backup too.

**Cost.** After a real recovery a backup waits for the shard's new voters, as clients do.

**Test.** `TestRecoveredShardGivesNoBackupFromItsOneVoter` in `internal/verify/sim`.
