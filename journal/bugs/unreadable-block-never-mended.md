# unreadable-block-never-mended

**State.** Open.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** One sector of one node's disk becomes unreadable (EIO, which is how a real disk reports a bad block), and the node
is started by its usual command. If the sector is in the log (WHERE=log, the default), in the store's lists (WHERE=lists)
or in a table that the store reads as it opens (WHERE=footer), the node neither salvages nor sets its data aside.
It fails and starts again every second, for ever, and its shards stay one replica short.
With CONTROL=1 the sector has a flipped bit instead, and the node mends itself in seconds.
Needs root, /dev/fuse, losetup, mkfs.ext4 and filefrag.

**Cause**, by the lines of 1.0.0. only the scrub treats EIO as damage, and only inside a segment (store/salvage.go:34, store/scrub.go:85). Everywhere else EIO is a plain error, so `judge` (node/failure.go:17-25) only restarts:
wal/segment.go:51 (the log), store/failure.go:87-89 `classify` (Open, lists, notes), store/salvage.go:69-73 (an index that gives EIO while being salvaged).

**Fix.** None has been tried yet.

**Test.** `test/known/unreadable-block-never-mended`, which is expected to fail.
