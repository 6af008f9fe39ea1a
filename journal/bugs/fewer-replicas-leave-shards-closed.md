# fewer-replicas-leave-shards-closed

**State.** Fixed.

**Found by** [an independent test](../runs/settings-and-stale-reads.md).

**How it showed.** During a restore, `replicas` went to 5 and back to 3. The restore said that the cluster served, but 7 of 32 shards stayed closed, in two runs of two. No data was lost.

**Cause.** A restored or recovered shard waits for enough voters. Its owner counted them only when it began, and when they changed.

**Fix.** The owner of a shard that does not serve counts at each tick. One that serves does not, or a node that joins could close it.

**Test.** `TestRecoveredShardOpensOnceFewerReplicasAreWanted`.
