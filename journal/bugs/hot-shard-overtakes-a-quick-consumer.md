# hot-shard-overtakes-a-quick-consumer

**State.** Fixed.

**Found by** an independent test of [the start from `oldest`](../oldest-and-trimmed.md#when-a-start-is-fixed).

**How it showed.** The cluster is older than its log, and one key has a quarter of the writes of 64 shards. New consumers at 2.2, 2.5 and 3 times the writers' rate get `TRIMMED` for its shard: 12 of 12, with `keep-log` at 120 s and 480 s.
At 4 times they catch up, as all do if the load is even. Before rounds had a stride, those at 4 times were overtaken too.

**Cause.** A shard got one run in a round. That ended when the reply was full, though it might have covered far less of the log than the stride. So cold shards got far ahead, while the hot one stayed near the trimming.

**Fix.** A round covers the same length of each shard's log. The cursor, in version 3, has a goal for each: a stride after its first entry of the round.
A shard keeps the turn until it has reached that, and one that reaches it out of turn rests until the round ends. A shard that nobody serves still holds up no other.
An older cursor, or one that is split into parts, has no goals, and so begins its round again.

**Not chosen.** One time for all shards to reach would make a smaller cursor. But logs that are cut for room begin at different times on different nodes, and each is near its own trimming.

**Cost.** Only during the short rounds: a byte more in the cursor for each shard, and 8 for each that is under way. A pass may read up to twice as much, to check the shards that rest.

**Tests.** `TestAHotShardOvertakesNoConsumerThatIsTwiceAsFast`, `TestACursorGoesOnFromTheMiddleOfARound`, and on real nodes `TestAQuickConsumerCatchesUpWithAHotShard`.
That one [was at first too lenient](hot-shard-test-excuses-a-stall.md).
