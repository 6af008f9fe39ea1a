# store-steps-that-multiply

**State.** Fixed.

**Found by** a search of the store for more of [many-trimmed-histories](many-trimmed-histories.md), after 1.0.0. None was seen on real processes.

**How it showed.** By counting in tests.

1. A snapshot looked for its shard's texts in every epoch of the store, of which a busy node makes three million a year. For a quiet shard, or one that came late, it sent nothing meanwhile, and a stream may be silent for only 30 s.
2. For each epoch with texts, it passed the tombstones of all the later holes that had been purged.
3. Replacing many shards that expire wrote a hole for each shard in each segment of texts.

**Cause.** Each did work for every pair of two things that both grow.

**Fix.** 1. After 4,096 seeks in vain, the snapshot takes the remaining epochs from the shard's stretches (`store/export.go`).
2. The seek for holes has bounds.
3. A replacement writes one hole for each segment (`store/purge.go`).

**Cost.** Such a snapshot reads its shard's heads and lists twice, and sends nothing during the first pass.

**Test.** `TestSnapshotOfAQuietShardReadsNoMoreAsOthersGrow`, `TestSnapshotPassesNoPurgedHolesForEachEpoch` and `TestReplacedShardsShareTheirLitter` in `internal/storage/store`. The tests of holes and of litter [went with those](../old-store.md).
