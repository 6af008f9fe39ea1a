# snapshot-outlasts-a-cut

**State.** Fixed.

**Found by** an independent test of links, after 1.0.0.

**How it showed.** n2 is dead, and n3 is back after a long absence, so the shards need n1's snapshots for their majority. The network
drops all packets between the nodes for 15 s, and heals. Writes then waited for 21 s more.

**Cause.** Nothing looked at a snapshot again once it was on its way. Its connection slept until TCP's next retransmission, or its limit of 30 s, and held one of the
sender's eight places meanwhile. Streams to a paused node did the same to all other receivers. And a snapshot that began as an ordinary one stayed paced, or in the
queue of ordinary ones, when its shard came to need it for a majority.

**Fix.** The core follows its streams (`core/snapshot.go`). It abandons those whose receiver has been out of contact for 2 s, and hurries those that have become urgent.
The same test now has its last answer 6.2 s after the healing, as it does if no snapshot is under way at the cut.
A watchdog on each stream, as links have, would not have helped with a paused receiver, whose kernel answers.

**Cost.** A snapshot starts again if its receiver is paused or cut off for about 3 s, where it used to outlive 30. [Further tries wait longer](hiccups-restart-a-snapshot-for-ever.md).
The places are still shared by all receivers, so streams that crawl to a node in contact delay others of their kind.

**Test.** `TestSnapshotDoesNotOutlastACut`, `TestSnapshotOutlastsAHiccup` and `TestSnapshotIsHurriedOnceAMajorityNeedsIt` in the simulator, and
`TestAStreamThatWaitsForAPlaceCanBeHurriedOrAbandoned` in `node`.
