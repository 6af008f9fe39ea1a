# many-dead-shards-silence-live-feeds

**State.** Open. It is what is left of [dead-feeds-silence-live-ones](dead-feeds-silence-live-ones.md).

**Found by** reading, in the fix of that bug.

**How it showed.** A Python client of a secured cluster followed a feed on each of 60 shards that lost their majority. Its feed on a live shard heard nothing for over 15 s. No event is lost. Java and TypeScript work alike, and Go's feeds share one stream.

**Cause.** Once a node has refused a connection, 4 polls are out at a time, and a node holds one for 4 s before it says that a shard has no owner. So each dead shard delays the other feeds by about a second, once.
In a cluster of thousands of shards, that is nearly each dead feed. A token for more `--clients` avoids the refusal, and so the wait.

**Tried.** Polls without a bound [starved the writes](dead-feeds-starve-writes.md). `/v1/route` needs the owner too.
A short time-out for polls was not built: it would put a live feed that was slow once behind all the dead ones, and on a slow link every feed.
A full fix needs a node to say at once that a shard has long had no owner, as [the outbox's](many-dead-shards-stop-sqlite-outbox.md) does.

**Test.** `test/known/many-dead-shards-silence-live-feeds`, which is expected to fail.
