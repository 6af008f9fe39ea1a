# cut-after-a-leap-without-a-lineage

**State.** Open. The libraries send a lineage, and are not affected.

**Found by** a reading of the manual's caveats.

**How it shows.** An owner's time leaps by over 2 s, which it can among over nine nodes, or in an overload. Its client's next write, to another shard and without a lineage, is logged with an earlier time than the last. A backup's cut can then have it alone.

**Cause.** Such an id may be from its client's own fast clock. So it [waits](cut-after-a-small-leap.md) for 2 s at most, while a leap may gain 4 s, or 16 s among over nine nodes.

**Tried.** We had it wait for any `seq` that a leap could have given. That kept the order, but [every write from a fast clock then timed out](fast-client-waits-while-a-node-is-down.md) while any node was down, which is far more common. We undid it.

**Not tried.** It could wait longer only while some row shows a log that is ahead. That would leave the leaps of nodes that are not heard.

**Test.** `test/known/cut-after-a-leap-without-a-lineage` is expected to fail.
