# unreadable-tail-loses-writes

**State.** Fixed. It was in no release, but 1.0.0 has its relative with a flipped bit.

**Found by** an independent test of the fix for [unreadable-block-never-mended](unreadable-block-never-mended.md).

**How it showed.** The last page of a lone node's log, or of all three nodes' logs, gives `EIO` at a start, if only for 3 s. The cluster is healthy at once, and answers 840 where 1,240 was acknowledged.
One flipped bit in a lone node's last batch lost that write in the same way.

**Cause.** The page read as garbage, and so did the later batch headers in it, which would have proved damage. Ten synced batches passed for a garbled end. That only raises a doubt,
which ends once all peers have spoken, also if there are none.

**Fix.** A log whose end is in doubt, and which has a page that cannot be read, is damaged (`wal/recover.go`). No file is changed, and the data is set aside until other disks hold every shard.
With one replica, so is a log with any doubt about its end (`core/doubt.go`). An error that passes [is no bad sector at all](passing-read-errors-empty-nodes.md).

**Cost.** A node with an unreadable end is refilled. If that strikes most nodes of a shard, or a lone node's end is garbled, the shard waits for `waybill salvage --accept-loss`.
That is so even if the write was never acknowledged, as when a loss of power spoils a sector.

**Test.** `TestUnreadablePageIsNeverCutOff` (`wal`) and `TestOnlyCopyOfALogIsNotCutShort` (`core`).
