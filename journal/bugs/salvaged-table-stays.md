# salvaged-table-stays

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** `damaged-N.sst` stayed on the disk after the shards of its bad block had been copied again.

**Cause.** Only a start looked whether any shard was still lost, and a node may not start again for months.

**Fix.** Each replacement of a shard looks too (`store/salvage.go`).

**Cost.** None.

**Test.** `TestBadBlockCostsOnlyItsShards` in `internal/storage/store`.
