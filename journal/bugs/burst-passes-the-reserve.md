# burst-passes-the-reserve

**State.** Open. Nothing is lost.

**Found by** [an independent test](../runs/full-disks-and-bookmarks.md).

**How it showed.** 200 clients each sent writes of 180 kB to four shards, of which one node had 16 MB free. In two runs of four it passed [its reserve](move-waits-for-a-full-disk.md) of 2 MiB, and started again.

**Cause.** Entries from other owners are charged to the room that is left. A node's own are not: while there is any room, admission lets in as much as ever, and each lane may have 4 MiB pending.

**Not built.** To bound admission's bytes by that room. Those count reads' answers too, so reads would slow down long before the disk is full.

**Way out.** Make room, or drain the node.

**Test.** `test/known/burst-passes-the-reserve`, which is expected to fail.
