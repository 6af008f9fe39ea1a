# restore-uses-up-the-time-to-live

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** A record with 39 s left at the cut was gone when the restored cluster opened. Eleven others were erased before the follow-ups that would have renewed them arrived, and came back with only those amounts.

**Cause.** A shard skipped the time until it was loaded. From then on its odometer ran, although the shard stayed closed for the rest of the restore and for the fence.

**Fix.** [The odometer stands still](../time-that-counts.md) while a shard does not serve, and for 4 seconds more, in which the queued follow-ups arrive. That holds for forced recoveries and retired clusters too.

**Cost.** Deadlines are late by 4 seconds more after a restore or a recovery, and outcomes are kept for as much longer.

**What is left.** A follow-up that needs over 4 seconds, because its source has no owner or a long queue, can still come after a deadline, as it can in a running cluster.

**Test.** `TestARestoreUsesUpNoTimeToLive` in `test`, and `mayStand` in every seed of the simulator that has a disaster.
