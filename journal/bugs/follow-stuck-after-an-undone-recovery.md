# follow-stuck-after-an-undone-recovery

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A careful operator copies the survivor's disk before `shard recover`. The lost disks then turn up after all, so all three nodes
are stopped, and started on their disks from before the recovery. The cluster is healthy. But `backup --follow` holds cursors of
the recovery's generation, which no node calls gone. It saves no cut ever again, however often it is restarted.

**Cause**, by the lines of 1.0.0. internal/node/backup.go:161 (`planRun`) says `Gone` only if the map's generation is *above* the cursor's. If it is below, every node answers "nothing yet" for ever, and follow.go:39 (`resume`) loads the same cursors again.

**Fix.** None has been tried yet.

**Test.** `test/known/follow-stuck-after-an-undone-recovery`, which is expected to fail.
