# full-damaged-disk-stops-a-shard

**State.** Open. It is a cost of the fix for [a lost write](damage-and-rollback-lose-a-write.md), which was the worse bug.

**Found by** an independent test of that fix.

**How it showed.** All machines lost power while the owner had one unacknowledged entry. Its disk had a bad block, and was full. The two sound replicas did not serve until that disk had room, and `status` said why. Version 1.4.0 served after a second.

**Cause.** Rebooted replicas wait for a damaged one that has the longest log. That log counts only once its replica has been mended, and a full disk can't take the snapshot.

**To try.** The damaged replica could pass on the end of its log without a snapshot.

**Test.** `test/known/full-damaged-disk-stops-a-shard`.
