# many-dead-shards-silence-live-feeds

**State.** Fixed. It was what was left of [dead-feeds-silence-live-ones](dead-feeds-silence-live-ones.md).

**Found by** reading, in the fix of that bug.

**How it showed.** A Python client of a secured cluster followed a feed on each of 60 shards that lost their majority. Its feed on a live shard heard nothing for over 15 s. No event is lost. Java and TypeScript work alike, and Go's feeds share one stream.

**Cause.** Once a node has refused a connection, 4 polls are out at a time, and a node holds one for 4 s before it says that a shard has no owner. So each dead shard delays the other feeds by about a second, once.
In a cluster of thousands of shards, that is nearly each dead feed. A token for more `--clients` avoids the refusal, and so the wait.

**Tried.** Polls without a bound [starved the writes](dead-feeds-starve-writes.md). `/v1/route` needs the owner too.
A short time-out for polls was not built: it would put a live feed that was slow once behind all the dead ones, and on a slow link every feed.

**Fix.** A node says at once that a shard [has long had no owner](../batches.md#stuck-shards), and the first such shard has it ask about all. So all dead shards together delay the other feeds by about 8 s, once. The client above then heard its event in time.

**Test.** `TestOneStuckShardLeadsToAllTheOthers` in `internal/transport/server`, and `TestAShardWithoutAMajorityHoldsBackNoBatch` in `test`.
