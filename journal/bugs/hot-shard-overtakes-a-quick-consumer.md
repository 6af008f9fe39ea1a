# hot-shard-overtakes-a-quick-consumer

**State.** Open. The consumer is told, and nothing is skipped in silence.

**Found by** an independent test of [the start from `oldest`](../oldest-and-trimmed.md#when-a-start-is-fixed).

**How it shows.** The cluster is older than its log, and one key has a quarter of the writes of 64 shards. New consumers at 2.2, 2.5 and 3 times the writers' rate get `TRIMMED` for its shard: 12 of 12, with `keep-log` at 120 s and 480 s.
At 4 times they catch up, as all do if the load is even. Before rounds had a stride, those at 4 times were overtaken too.

**Cause**, by reading. A shard gets one run in a round. That ends when the reply is full, though it may have covered far less of the log than the stride. So cold shards get far ahead, while the hot one stays near the trimming.

**To try.** Keep the turn with a shard until it has covered the stride. Nothing has been built. It takes two more changes:

- The cursor must say how much of the stride is done, which is a new version. Otherwise a shard whose stride never fits a page holds the turn to its end, and the others are overtaken.
- The shards after it must wait meanwhile. Today `merge` takes their runs out of turn, so they would get most of each page.

**Test.** `test/known/hot-shard-overtakes-a-quick-consumer` is expected to fail.
