# move-waits-for-a-full-disk

**State.** Open. A fix was undone, as it did more harm than the bug.

**Found by** a test of [full-node-replaced-again-and-again](full-node-replaced-again-and-again.md). 1.0.0 has it too.

**How it showed.** An empty node with 1.5 MB free was given four shards of 3 MB. It failed to store their snapshots twice a second, and their moves never ended. `status` said healthy.

**Cause.** The balancer knows nothing of room. And a snapshot is stored until the disk is full to the last byte, so under writes the log fails too, and the node starts again. Any move to a nearly full disk can do that, also in a drain, a replacement or the evening out of load: with 8 MB free on all of four nodes, one run lost the service of every shard.

**What was tried.** For 10 s after its disk was too full for a snapshot, a node said so, and after `--replace-after` of that it was replaced. That [filled the other nodes' disks](one-full-node-fills-the-others.md), and missed a node that [restarts](restarts-hide-a-full-disk.md) or [fills slowly](slow-copy-to-a-full-disk-never-ends.md).

**Not tried.** Snapshots could leave a reserve for the log, and a node with no room could have only its arriving replicas called off.

**Test.** `test/known/move-waits-for-a-full-disk`, which is expected to fail.
