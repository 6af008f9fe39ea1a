# old-disk-passes-for-a-fork

**State.** Open. Nothing is lost.

**Found by** reasoning about [ancestry](../ancestry.md), and then a story in the simulator.

**How it showed.** n3 restarts while only n4, which shares no shard with it, can see that. Its disk is put back to before that run. It makes up for that with its voters, while n4 is down. n4 returns, and the two ignore each other.
Their shards serve, but none can be placed on both.

**Cause.** Two runs from one disk have both taken part, which is what a fork is. The voters never saw the lost run, so their word does not cover it.

**Tried.** A disk with no replica gives way in this case. One with replicas must not: n4 could be from a copy in which it had become their fellow.
Not built: to give way if the two share no shard, which takes a list of shards in the packet.

[The ids of terms](copy-meets-only-new-disks.md) do not end this. They can prove a fork, but never that there is none: they cover only what was applied, in shards that both nodes hold, for 32 terms.
These two share no shard, and a lost run may also have voted, acknowledged or edited the catalog. The script still fails with them.

**Way out.** `status` names the two. [Start either on an empty disk](../../docs/operators/disks.md#a-disk-has-forked).

**Test.** `test/known/old-disk-passes-for-a-fork`, which is expected to fail.
