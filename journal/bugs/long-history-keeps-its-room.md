# long-history-keeps-its-room

**State.** Fixed in part. No release has it.

**Found by** [an independent test of the store](../runs/store.md), after 1.1.0.

**How it showed.** One node had four histories of 230 MB in all. Two were deleted, and two trimmed to their last event. With 1.1.0 the store had 1 MB after 30 s. Now it still had 230 MB after 90 s, and by the rule would for 15 minutes.

Before that, eight feeds of 64 KB events, which were trimmed all along, had filled two of three disks of 900 MB. Those stores took 577 MB, and the third, which had just been sent copies, 249.
Their merges were then put off for lack of room, and half of the shards stayed closed.

**Cause.** The tidier counts erased records, and does not know what they weigh. Trims it does not count at all. So those bytes wait for their cell to fill, or for the purge, which is held to 256 KB/s of the whole store: 68 minutes for each GiB.

**Fix.** On a disk that is over 90% full, the purge may take 8 MB/s. We have not measured what that costs the writes.

**What is left.** With more room the wait is as long as before. To end it, a cut would have to say about how many bytes it frees. A large flood on a small disk can still outrun the merges, which need up to a cell's size in free room.

**Tests.** `TestADiskThatIsFillingGetsItsRoomBackSoon` in `storage/store`. `test/known/long-history-keeps-its-room` is expected to fail.
