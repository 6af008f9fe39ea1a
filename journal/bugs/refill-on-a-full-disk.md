# refill-on-a-full-disk

**State.** Fixed.

**Found by** an audit of 1.0.0, and reproduced on a small disk in memory.

**How it showed.** A node set its data aside on a disk with 100 KiB free. It then failed and started again each second, for ever. With 3 MB free it mended itself.

**Cause.** Only a node that had run for 2 s deleted what it had set aside, and this one had no room to open its store.

**Fix.** A node that fails for want of room looks whether the cluster can do without that data, by the same rule, before it starts again (`node/setaside.go`).

**Cost.** Such a node starts again after up to 5 s, in place of 1. It still needs room for the few small files with which it finds its cluster. With none at all, its log says so until room is made.

**Test.** `TestRefillEndsOnADiskThatIsTooFullToStartOn` in `test`, which needs root.
