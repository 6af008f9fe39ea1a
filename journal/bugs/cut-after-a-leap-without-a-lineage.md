# cut-after-a-leap-without-a-lineage

**State.** Fixed, but for [a leap in steps of under a second](cut-after-a-small-leap.md).

**Found by** a reading of the manual's caveats.

**How it shows.** An owner's time leaps by over 2 s, which it can among over nine nodes, or in an overload. Its client's next write, to another shard and without a lineage, is logged with an earlier time than the last. A backup's cut can then have it alone.

**Cause.** Such an id may be from its client's own fast clock. So it [waits](cut-after-a-small-leap.md) for 2 s at most, while a leap may gain 4 s, or 16 s among over nine nodes.

**Tried.** We had it wait for any `seq` that a leap could have given. That kept the order, but [every write from a fast clock then timed out](fast-client-waits-while-a-node-is-down.md) while any node was down, which is far more common. We undid it.

**Fix.** The writes stay as they are logged, and no cut falls between them (`backup/feed/leaps.go`). Each entry already says how far its shard's time has outrun the stopwatch.
A rise of over half a second opens a span, from a second before the leap began. It lasts for the most that a node can be ahead, or until one quick pass finds all shards abreast.
A shard's first image may be from inside a leap, so the entry after it opens one too. The manifests have the spans, and `--at` refuses a time in one. As all is read from the log, that also holds for what a stopped backup catches up on.

To compare only the shards' times in each pass would not do: by the end of a leap they are nearly level, while the swapped writes still lie on both sides of the cut.
To go by ids that were logged before their `seq` would let one fast client stop all cuts.

**Cost.** Writes pay nothing. The end of an outage, or of a stall of most nodes, looks like a leap, so some seconds around it don't restore.
While passes take over half a second, each span lasts for 4 s, or 16 s among over nine nodes. A backup's first cut may wait so long, and an overload that keeps stalling nodes for over a second can put cuts off until it ends.
Backups below format 8 have no spans. Nor has the time between a first image and the next entry: one there refused `--at` between two single backups of a sound, idle cluster.

**Test.** `TestNoCutFallsBetweenWritesThatALeapHasSwapped` and `TestAFailoverPassesForNoLeap` in `internal/verify/sim`, and `TestNothingIsCutOrRestoredInsideALeap` in `backup`.
On ten real nodes, of which two leapt by 2.9 s, 17 cuts fell inside four swaps before the fix, and none inside six after it.
