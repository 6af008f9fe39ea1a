# burst-passes-the-reserve

**State.** Fixed for the restart. Large writes can still use most of the reserve.

**Found by** [an independent test](../runs/full-disks-and-bookmarks.md).

**How it showed.** 200 clients each sent writes of 180 kB to four shards, of which one node had 16 MB free. In two runs of four it passed [its reserve](move-waits-for-a-full-disk.md) of 2 MiB, and started again.

**Cause.** Entries from other owners were charged to the room that is left. A node's own were not: while there was any room, admission let in as much as ever, and each lane could have 4 MiB pending.

**Fix.** In one round, a node's owners may log an eighth of that room. Further writes wait in order, as they do for pending bytes (`owner/room.go`). Reads are not counted.
A call that is refused as its owner's disk is full is now told so.

With such bursts on real nodes, one run of 4 met the last byte before the fix, and none of 14 after it. But four of those still ended inside the reserve, one with 104 kB free.
A follower takes one whole message while it has any room, and a checkpoint may use the reserve (see below). A merge may also take three quarters of what is free. [The ballast](../ballast.md) now lies behind the reserve for both.

**Not built.** To bound admission's bytes by that room. Those count reads' answers too, so reads would slow down long before the disk is full.

**Cost.** With under 2 GiB of room, each write changes a counter that all lanes share.

**Tests.** `TestOwnerLogsNoMoreOfABurstThanFits` and `TestRefusalNamesTheDiskWhenAllAreFull` in the simulator. `TestNodeRunsOnWhenABurstFillsItsDisk` in `test` has real nodes, but a burst there seldom overruns the disk even without the fix.
`test/known/burst-passes-the-reserve` is expected to fail. With writes of 256 kB, in 21 runs of 21, a node left between 104 and 1,464 kB of its reserve of 2,048. With writes of 8 kB it left 1,828.

**Tried since.** A follower refused any message of over a quarter of its room, where it now takes one of any size. The script still left 1,208 kB, in both of two runs, just as without the change.
So that message is not the whole cause. Three of the simulator's seeds with full disks also stopped mending.

**Traced.** With the size of each folder beside it, the script's low point is a checkpoint, and no message. The node had taken 1 MB of writes while it had room. The filler then took the room that was counted for their checkpoint,
and that drew 1,012 kB on the reserve, as `holdsCheckpoint` lets it. Two entries of 256 kB alone had left 1,636 kB.

So the script would pass if a checkpoint could use only a quarter of the reserve. But only a checkpoint lets a full node drop its log and its deleted records, so one that had passed the mark could never free itself.
[This patch](../runs/checkpoint-spares-the-reserve.patch) therefore has that rule, and lets a checkpoint take more only while the log is being renewed. The script still left 1,128 kB in two runs, and in a third could not fill its disk. Without the patch it left 960 and 1,376 kB.
By reading, a node that is 256 KiB into its reserve renews its log, so the exception applies just when the rule should. The patch is not in.
As it is, the node stayed up in every run, with its ballast still behind the reserve.
