# old-disk-passes-for-a-fork

**State.** Fixed. Nothing was lost.

**Found by** reasoning about [ancestry](../ancestry.md), and then a story in the simulator.

**How it showed.** n3 restarts while only n4, which shares no shard with it, can see that. Its disk is put back to before that run. It makes up for that with its voters, while n4 is down. n4 returns, and the two ignore each other.
Their shards serve, but none can be placed on both.

**Cause.** Two runs from one disk have both taken part, which is what a fork is. The voters never saw the lost run, so their word does not cover it.

But that run had reached none of its voters, so it can't have voted or acknowledged. It counted as taking part only because a second had passed since its start.

**Fix.** A run takes part only once a node that shares a shard with it has heard it (`hasAPart` in `core/standing.go`). That one is asked if the disk goes back. A run that only others saw stays idle, and a lost idle run is no fork.
A node with no replica, or with a shard's only voter, does not wait.

**Cost.** A start may take one more round trip before its replicas vote. A node that starts while all its fellows are away says that it waits to hear from them, and no longer that it is cut off.

**Tried.** [The ids of terms](copy-meets-only-new-disks.md) can't take the place of marks here. They can prove a fork, but never that there is none: these two nodes share no shard, and a lost run may also have voted, or edited the catalog.

**Left.** The one fellow that heard the run may lose power before it has logged that, or lose its disk. That is as [what is left of old-disk-forks-from-a-fellow](old-disk-forks-from-a-fellow.md).

**Test.** `TestRunThatOnlyABystanderSawIsNoFork` in `internal/verify/sim`.
