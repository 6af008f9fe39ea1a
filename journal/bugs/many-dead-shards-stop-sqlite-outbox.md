# many-dead-shards-stop-sqlite-outbox

**State.** Open. A fix was undone.

**Found by** an independent test of the clients.

**How it showed.** Two nodes of five were down. A Java, Python or TypeScript outbox had one write for each of 12 dead shards, and then one for a live shard, which took 57 s.

**Cause.** One sender learnt of each dead shard in turn, by a look-up that a node holds for 4 s. It now asks each twice, as it [can't otherwise tell them from an outage of all](outage-shuffles-sqlite-outbox.md).

**Tried.** Twelve scouts looked up the shards of the writes behind a dead one, all at once. That took the 57 s to 12.5, but [shuffled the queue after an outage](scouts-shuffle-queue-after-outage.md).
A short look-up would let writes pass a shard that was only slow for a moment, and the order across shards is promised unless one is silent for seconds.
A full fix needs a node to say at once that a shard has long had no owner.

**Test.** `test/known/many-dead-shards-stop-sqlite-outbox`, which is expected to fail.
