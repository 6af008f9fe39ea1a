# dead-feeds-starve-writes

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [dead-feeds-stop-live-reads](dead-feeds-stop-live-reads.md), which caused it.

**How it showed.** A Java, Python or TypeScript client of a secured cluster followed 40 feeds on shards without a majority. Its writes to a live shard timed out.

**Cause.** A node holds each poll of a dead shard for 4 s, and polls had no bound. So they kept all of the token's connections.

**Fix.** [Polls have 4 places](polled-feeds-starve-writes.md). A feed that a node has kept for 2 s in vain is retried in the 4 places for waiting, so that it does not hold up the polls of live ones.

**Cost.** Each feed whose shard died kept a place for polls once, which [delayed the others by a second](dead-feeds-silence-live-ones.md). That now goes by shards. When its shard is back, a feed may wait for a place: up to 10 s, or a second for each shard that is still dead.

**Test.** The conformance cases `dead-feeds` and `feed-beside-dead-ones`.
