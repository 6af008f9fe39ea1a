# Room that no other program can take

**The problem.** A node stopped taking entries at a reserve of free space, but free space is everybody's. [At the last byte](bugs/move-waits-for-a-full-disk.md) it failed, and so did each start, which writes a few kilobytes.
It then neither voted nor freed anything, and `status` could not say why.

**The rule.** What a node needs in order to go on, it holds: a file of a 64th of the disk, and at most 16 MiB (`node/ballast.go`).
A write that meets a full disk shortens that file by 64 KiB, and is repeated. The file grows back before the node takes entries again.

Four rules keep it from being wasted:

- A checkpoint that would not fit waits, and the log keeps its entries (`core/room.go`).
- A node that is 256 KiB into its reserve renews its log. That frees the spare files, and bounds what its notes take.
- A merge on a tight disk looks at it every 32 KiB of work, and one that meets the last byte is put off (`store/room.go`).
- After a start that failed for lack of room, the next waits until it has its whole ballast. Meanwhile both ports say why.
  A run that has held all of it [is no such start](bugs/starved-node-waits-though-it-could-run.md).

Three nodes with 2,000 shards then stayed full for 100 s, on ext4 disks of 200 MB. One also lost its last byte, and was killed. None failed, and that one drew 320 kB of its 2.7 MB.
A first version went by the file's length, and so took a sparse copy of it for room.

**What it does not hold against.** Room must be freed before a write can have it. It may then go to [root's reserve](bugs/root-takes-the-ballast.md), or bit by bit to [a program that keeps writing](bugs/idle-node-feeds-its-ballast-to-a-writer.md).
Each page has what was tried, and why it is not in.

**Not built.**

| Option | Why not |
|---|---|
| Deleting the ballast at the first error | A program that keeps writing takes it all at once. |
| Holding a write until there is room, as on a stalled disk | The node would be replaced as stuck, and the long log could not give way. |
| Waiting for room at every start | The store deletes half-written files when it opens, which may be all the room that is needed. |

**Cost.** 16 MiB of each disk. The catalog does not draw on the ballast, so its member may be down meanwhile.
Nor does a sync, so a file system that reports a full disk only then makes the node wait. Erased text stays in the log while a checkpoint waits.
