# outbox-waits-for-one-shard

**State.** Fixed.

**Found by** holding the Java, Python and TypeScript libraries to the rules that an independent test of the Go library had led to.

**How it showed.** One shard has lost its majority. An outbox whose oldest write is for that shard sends nothing to any other, and shows no trouble.

**Cause.** It sent the whole queue in order, and over HTTP it could not tell which keys share a shard.

**Fix.** Nodes name the key's shard in a header. A write whose shard has not decided in 3 s is passed over, with the later ones of that shard. The first time that another shard answers, the oldest write gets one more try, so the whole queue keeps its order through an ordinary failover.

**Cost.** While a shard is stuck, order holds only within each shard, and a new write may wait some seconds for the next try of the stuck one. Each other key of a dead shard costs 4 s to learn that of.

**Test.** `outbox-dead-shard` in `clients/conformance`.
