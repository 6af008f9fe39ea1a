# salvage-of-old-copies

**State.** Fixed, once the cluster has format 4.

**Found by** an independent reading of `waybill salvage`, before its release.

**How it showed.** Most of a shard's nodes were salvaged from old copies. The verb reported "the whole log", and the shard went on without the writes that all of them lacked. Nobody had accepted a loss.

**Cause.** A salvaged disk starts its history anew, so that the peers' marks don't condemn it again. That also drops all that could show it to be old.

**Fix.** Without `--accept-loss` it comes back as [cut](garbled-ends-lose-a-write.md). One such node makes up for that from its peers. A majority waits for `waybill node do-without --accept-loss`.

**Cost.** That command is needed also if the salvaged data was whole, which nothing can show.

**Test.** `TestSalvageOfOldCopiesOnMostNodesWaitsForAnOperator` in `test`.
