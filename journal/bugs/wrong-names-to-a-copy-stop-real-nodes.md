# wrong-names-to-a-copy-stop-real-nodes

**State.** Fixed.

**Found by** an independent test of the fix for [a replaced machine](replaced-machine-fights-its-successor.md), which caused it.

**How it showed.** A plain copy runs as a cluster of its own under the same DNS names, and calls no real node. The real cluster's names come to lead to it.
Of 20 sound real nodes, 15 to 18 took themselves for replaced, and stopped. If one of the copy's disks was empty, so did all of three.

**Cause.** A successor, and a witness of one, counted unless a mark refuted its disk. But there is no mark of an empty disk, and none or an old one of a node that shares no shard.

**Fix.** Both now need evidence in their favour (`Table.Vouches`). The witness must have met the successor's disk on a link, and the asker the witness's, as that of a node with which it exchanges heartbeats.
Any node's word that it finds another process still makes the asker ask more, and any node's word that it finds the asker still keeps that running.

**What was rejected.** To let one refutation veto: nothing refutes the empty disk. To demand a link that is live at that moment: the two machines evict each other's.

**Cost.** While its name leads to a copy, a node asks up to 16 others every 3 s. In a large cluster a replaced machine may need several rounds to draw a witness that shares a shard with it.
It runs on if all of those have had new disks since it last met them. A copy that does call real nodes can still be met by them.

**Test.** `TestANameIsTakenOnlyByTheWordOfDisksThatHaveMet` in `catalog`, and `TestMarksRefuteAnotherNodesDisk` in `liveness`.
