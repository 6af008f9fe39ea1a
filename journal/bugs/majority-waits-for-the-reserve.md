# majority-waits-for-the-reserve

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), which caused it.

**How it showed.** A node with 240 MB free needed 10 MB of snapshots to make a majority. Nothing served.

**Cause.** Even a shard that lived on the node had to leave an eighth of the reserve, which is up to 256 MiB.

**Fix.** It leaves 2 MiB (`store/room.go`).

**Cost.** Such a snapshot can leave a disk so full that writes soon make its node fail.

**Test.** `TestSnapshotLeavesTheDisksReserve` in `internal/storage/store`, now on a large disk.
