# one-full-node-fills-the-others

**State.** Fixed, by undoing the fix of [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), which brought it and was never released.

**Found by** an independent test of that fix.

**How it showed.** Four disks were about 90% full, and one `shard move` did not fit. The balancer emptied that node onto the other three, whose disks filled. They failed at each start, and no shard served.

**Cause.** A node with no room counted as stuck, and so gave up all that it held. Nothing knows whether the others have room, and a snapshot that does not fit takes the log's.

**Fix.** A lack of room no longer has a node that answers replaced, and its report no longer tells of one.

**Cost.** The move waited for ever again, until that bug had its second fix.

**Test.** `TestNodeWithNoRoomForWhatItLacksIsNotEmptied` in `internal/control/balancer`.
