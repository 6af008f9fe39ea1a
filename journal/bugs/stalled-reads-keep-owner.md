# stalled-reads-keep-owner

**State.** Open.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** One node's disk answers no reads, while its writes and syncs still end (as behind a controller with a write cache).
Only syncs count for "a stalled disk", so the node keeps its shards and says that it is ready. Every write to a record
whose head is not in memory gets UNKNOWN for as long as that lasts, though two sound replicas could serve it.
With CONTROL=1 the disk answers nothing at all, and the others take over in about a second.
Needs root, /dev/fuse, losetup and mkfs.ext4.

**Cause**, by the lines of 1.0.0. a node's fitness looks only at the log's syncs (core/standing.go:76-78). Nothing times the loads of the store (node/host.go:96-108).
Each hung read keeps one of 32 loaders for good (host.go:17), so a few of them block every read of the store on the node, for all its shards.

**Fix.** None has been tried yet.

**Test.** `test/known/stalled-reads-keep-owner`, which is expected to fail.
