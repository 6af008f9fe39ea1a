# dead-reads-starve-go-writes

**State.** Fixed.

**Found by** an independent test of the clients. It is in 1.0.0 too.

**How it showed.** A Go client read a shard without a majority 200 times a second, with deadlines of 15 s. Its writes to a sound shard took 13.7 s.

**Cause.** A lane remembers that its shard has no owner, but reads have no lane. So each new one held a place for 4 s before it went on [the bench](dead-shard-fills-go-client.md).

**Fix.** While a read that got `NO_OWNER`, or one that followed it, waits for a shard, new reads and look-ups of that shard start on the bench. Any final answer from it ends that (`deadShard` in `client/session/sideline.go`).
They stand in line as of the shard's last attempt. Otherwise a stream of reads with deadlines shorter than the line would never find that it is back.

**Cost.** The first reads still hold their places for 4 s, or twice if the client moves to another node. Reads whose deadlines are all under 4 s never hear `NO_OWNER`, so enough of them still delay other calls, by less than that deadline.
Beside other dead shards, new reads of one that is back wait for its turn: 4 s for each 224 calls in the line.

**Test.** `TestAStreamOfReadsToADeadShardLeavesPlacesForOthers` and `TestReadsFindThatTheirShardIsBackBesideOneThatIsNot` in `client`.
