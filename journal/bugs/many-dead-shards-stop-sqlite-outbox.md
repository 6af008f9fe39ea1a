# many-dead-shards-stop-sqlite-outbox

**State.** Open in part. The wait is a twelfth of what it was for each dead shard, and still grows with their number.

**Found by** an independent test of the clients.

**How it showed.** Two nodes of five were down. A Java, Python or TypeScript outbox had one write for each of 12 dead shards, and then one for a live shard, which took 57 s.

**Cause.** One sender learnt of each dead shard in turn, by a look-up that a node holds for 4 s.

**Fix.** Once a shard has no owner, twelve scouts look up the shards of the writes behind it, at once and with a write's patience. They send nothing, and each ends at its first dead shard.
When a shard is first seen to serve, the one that gets another try is that of the oldest write which was passed over. So if all are back, the queue goes out in its order.

**What is left.** A live write waits 8 s behind one dead shard, and 4 s more for each further twelve. When one comes back, the others are learnt again.
A short look-up would be quicker, but would let writes pass a shard that was only slow for a moment, and the order across shards is promised unless one is silent for seconds.
More scouts would use up a token's 16 connections. A full fix needs a node to say at once that a shard has long had no owner.

**Cost.** Up to twelve connections for a few seconds. Each time a new dead shard is met, scouts may read the queue for 3 s, and wait 4 s, before the sender goes on.

**Test.** The conformance case `outbox-many-dead-shards`. `test/known/many-dead-shards-stop-sqlite-outbox` is expected to fail.
