# restarts-hide-a-full-disk

**State.** Fixed with [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), whose hang it was under writes. 1.0.0 has it too.

**Found by** an independent test of that bug's fix, which has since been undone.

**How it showed.** A shard of 19 MB was moved to a node with 12 MB free, under 15 writes a second. The node failed about 30 times in 90 s, and the move still waited.

**Cause.** Each try fills the disk, so the log fails and the node starts again. It answers in between, so it is not replaced as a silent one.

**Fix.** A snapshot leaves a reserve, so the log has room and the node stays up.

**Test.** `TestSnapshotLeavesTheDisksReserve` in `internal/storage/store`.
