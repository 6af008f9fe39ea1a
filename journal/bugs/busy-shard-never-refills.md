# busy-shard-never-refills

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** A replaced disk with syncs of 80 to 200 ms never got its vote in a shard that took 300 to 1,000 writes a second. The next crash stopped that shard.

**Cause.** A learner got its vote only within 32 entries of the commit index. A shard logs up to one entry a round, so a member that keeps up on a slower disk is always further behind.

**Fix.** For a move, it is enough to have what was committed 1.5 s ago. Ownership still passes only to a member within 32 entries, as writes wait for that.

**Cost.** If a majority needs the new voter at once, writes wait until it has the rest.

**Test.** `TestABusyShardGivesASlowerDiskItsVote` in `sim`.
