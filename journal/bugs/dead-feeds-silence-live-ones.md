# dead-feeds-silence-live-ones

**State.** Fixed for many feeds on few shards. No release has it. [Feeds on many dead shards](many-dead-shards-silence-live-feeds.md) were fixed later.

**Found by** an independent test of the fix of [dead-feeds-starve-writes](dead-feeds-starve-writes.md), which caused it.

**How it showed.** A Java, Python or TypeScript client of a secured cluster of 32 shards followed 120 feeds on shards that lost their majority. Its feeds on a live shard heard nothing for 44 to 109 s.

**Cause.** Each feed found out for itself that its shard was dead, in one of the 4 places for polls, for 4 s. Live feeds queued behind them all.

**Fix.** Such an answer marks the shard that it names. The other feeds of that shard give up their places for polls, and ask one at a time until one has an answer. The wait above is now 4 to 8 s.
A refused connection no longer counts as such an answer, however long it took.

**Cost.** While a shard is marked, a feed that does not know its own asks `/v1/time?key=` first.
One answer that fails after 2 s now takes all of its shard's feeds out of the polls, until one of them gets a place to wait in: up to 10 s, or a second for each dead shard.
Nodes of 1.0.0 name no shard, so with those each feed still finds out for itself.

**Test.** The conformance case `feed-behind-a-dead-shard`.
