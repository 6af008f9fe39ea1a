# follow-stuck-after-an-undone-recovery

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A careful operator copies the survivor's disk before `shard recover`. The lost disks then turn up after all, so all three nodes
are stopped, and started on their disks from before the recovery. The cluster is healthy. But `backup --follow` holds cursors of
the recovery's generation, which no node calls gone. It saves no cut ever again, however often it is restarted.

**Cause.** A node called a cursor's log gone only if the map had a later generation than the cursor. The catalog had also forgotten the undone generation, and would have given its number to the next recovery, so that cursors took one history for the other.

**Fix.** An owner that commits in any other generation than the cursor's says that the log is gone. A recovery's generation is above the minutes since 2026, so that one which was forgotten is not issued again (`admin/recover.go`).

**Cost.** The terms of a recovered shard take three bytes more.

**Test.** `TestFollowingGoesOnAfterARecoveryIsUndone` in `test`.
