# move-waits-for-a-full-disk

**State.** Fixed.

**Found by** a test of [full-node-replaced-again-and-again](full-node-replaced-again-and-again.md). 1.0.0 has it too.

**How it showed.** An empty node with 1.5 MB free was given four shards of 3 MB. It failed to store their snapshots twice a second, and their moves never ended. `status` said healthy.

**Cause.** The balancer knows nothing of room. And a snapshot is stored until the disk is full to the last byte, so under writes the log fails too, and the node starts again. Any move to a nearly full disk can do that, also in a drain, a replacement or the evening out of load: with 8 MB free on all of four nodes, one run lost the service of every shard.

**What did not work.** A node with no room was replaced after `--replace-after`. That [filled the other nodes' disks](one-full-node-fills-the-others.md).

**Fix.**

- A snapshot is broken off before it takes the disk's reserve: a twentieth, but from 16 MiB to 2 GiB (`store/room.go`). One for a shard that lives on the node already, as in a refill, leaves 2 MiB.
  So do a restore's and a recovery's copies.
- The node reports each shard that did not fit, and tries it again after 10 s, or as long as the last try took, one shard at a time (`node/room.go`). `status` and `shard move` name the node.
- The balancer calls such a move off if the old node can keep the replica, or else sends it to a node that has turned nothing away. Otherwise the move waits, and holds up no other (`placement/replicas.go`).
  The full node keeps all that it holds. For two minutes it gets only what no other node can take.

**Cost.** A copy that would just have fitted now waits. A snapshot's size is not known ahead, so each try sends as much as there is room for: the evening out of a full node costs that every two minutes.

**A disk that its own shards fill** made its node fail and start again, over and over. Now the node counts as congested, and so takes no entries and no calls, while the free space would not hold a small reserve and the next checkpoint (`core/room.go`).
A goroutine measures the disk ten times a second, and the core subtracts what it has logged since, so a sync costs no more. Checkpoints come sooner as room runs out. On disks of 60 and 200 MB under `bench`, nodes stopped with 1 to 3 MB free, and were ready 3 s after room was made.

- To hold the syncs, as a stalled disk does, was not tried. A checkpoint waits for a sync, and the long log gives way only when no checkpoint waits.
- To decide once a round was not enough. A replica that catches up is sent many megabytes at once, and both such runs met the last byte. So a round's entries may take an eighth of the room.
- To count the next checkpoint once was not enough, as [an independent test](../runs/full-disks-and-bookmarks.md) found with one writer and 16 shards. A checkpoint logs all unapplied entries again, and a full node hurried another whenever it had applied a few: 1.9 MB, then 1.8, then the last byte.
  Now an unapplied entry counts twice, for the log and for the store, and a full node hurries no checkpoint until most is applied.
- The node does not report `DiskStuck`, which would [have it emptied](one-full-node-fills-the-others.md).

**The last byte** still made a node start again each second. Another program could take the reserve, and so could the node's own notes: 55 kB a second with 2,000 shards and all three nodes full.
A merge could too, as it looked at the disk only after each stint, and never stopped on one that had no free byte at all. [A ballast](../ballast.md) and four smaller rules mend that.

**Test.** `room_test.go` in `store`, `node` and `placement`, and in the simulator. In `test`, `room_test.go` and `ballast_test.go`, which need root.
