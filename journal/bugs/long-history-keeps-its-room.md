# long-history-keeps-its-room

**State.** Fixed, but for a remnant, which 1.3.0 has too.

**Found by** [an independent test of the store](../runs/store.md), after 1.1.0.

**How it showed.** One node had four histories of 230 MB in all. Two were deleted, and two trimmed to their last event. With 1.1.0 the store had 1 MB after 30 s. Now it still had 230 MB after 90 s, and by the rule would for 15 minutes.

Before that, eight feeds of 64 KB events, which were trimmed all along, had filled two of three disks of 900 MB. Those stores took 577 MB, and the third, which had just been sent copies, 249.
Their merges were then put off for lack of room, and half of the shards stayed closed.

**Cause.** The tidier counts erased records, and does not know what they weigh. Trims it does not count at all. So those bytes wait for their cell to fill, or for the purge, which is held to 256 KB/s of the whole store: 68 minutes for each GiB.

**Fix.** A checkpoint asks the older tables' indexes, which are in memory, which packs each of its cuts hides. Each table has 64 samples, which are marked, so trims that cover each other count once.
Once a quarter of the store is hidden, the purge begins at once. That copies at most three bytes for each that it frees, and each level. An erasure costs one more pass over the filters.
We first thought of a count of bytes in each cut, but a feed that is trimmed at every checkpoint would count its oldest events each time.

On a disk that is over 90% full, the purge may also take 8 MB/s. We have not measured what that costs the writes.

**What is left.** Only whole packs count, so a cut of under 32 KB may count for nothing. The marks are in the manifest, and outlast a restart. But a merge that the cut has no part in forgets them. Those bytes wait as before.
A large flood on a small disk can still outrun the merges, which need up to a cell's size in free room.

**Tests.** `TestALongHistoryGivesItsRoomBackSoon`, `TestARestartForgetsNoneOfWhatTrimsHide` and `TestADiskThatIsFillingGetsItsRoomBackSoon` in `storage/store`.
`test/known/long-history-keeps-its-room` shows what is left, and is expected to fail.
