# merge-after-a-drain-fills-the-disk

**State.** Fixed.

**Found by** an independent test of the fix of [merge-waits-until-the-disk-is-full](merge-waits-until-the-disk-is-full.md), which brought it back.

**How it showed.** A drain sent a node shards that just fitted its disk. With no client writing, it then failed about 30 times in 50 s, in 4 runs of 5. Nothing was lost.

**Cause.** Snapshots leave the reserve, but the merge of what they brought needs more than that. It meets a full disk at each start.

**Fix.** To have merges wait by an estimate of their size filled every disk in plain use, and was undone. Now every rewrite begins, and is broken off once only a quarter of the reserve is left, or of what was free as it began (`store/room.go`).
It is put off for 10 s, or four times as long as it ran, and smaller ones go on. The drain then left the node alive in 8 runs of 8, where it failed in 4 of 5 beside them.

**Cost.** A merge that would just have fitted waits, and so does the purge of erased records. Reads are slower meanwhile. Each try writes as much as there is room for. The node logs a warning.
Under steady writes such a merge never fits later, so the disk fills sooner. With overwrites, an independent test filled 620 MB after about 17,600 writes, against 21,000 before (3 runs each), and 560 MB after 14,600, against 16,700.
From 300 to 500 MB it did as well as before, or better. Both filled every size up to 720 MB, and both lasted on 850. With 20 or 100 writes a second during the drain, the node still fills its disk and restarts (1 run each).

**Test.** `TestAMergeThatWouldFillTheDiskIsPutOff` in `internal/storage/store`.
