# recovery-applies-a-refused-write

**State.** Open.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** An owner logs a write that never commits. The other two replicas go on, and answer its cancel with NOT_APPLIED.
Their disks are then lost, and `shard recover` revives the shard from the old owner, with that write applied.

**Cause**, by the lines of 1.0.0. A recovery applies all of the survivor's log. Its uncommitted tail may hold a write that the lost majority went on to refuse.

**Fix.** None has been tried yet.

**Test.** `test/known/recovery-applies-a-refused-write`, which is expected to fail.
