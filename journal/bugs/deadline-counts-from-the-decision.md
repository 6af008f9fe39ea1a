# deadline-counts-from-the-decision

**State.** Fixed in part.

**Found by** an independent test of 1.4.0.

**How it showed.** Both followers' disks stalled for 8 s while a write gave a record 10 s to live. The record was gone 2 s after the write was answered.

**Cause.** The deadline is fixed when the owner decides the write, and the odometer ran on while the entry waited for its commit.

**Fix.** While an entry with a deadline waits, [the odometer leaves out](../time-that-counts.md) each pause between commits, less its first second. An owner that has lost its term meanwhile, and later commits that entry itself, counts from then.

**Cost.** Such a stall puts off the shard's other deadlines too.

**What is left.** A life can still be short by the time that its write spent in a queue of entries that commit steadily, or if another replica, or a restarted one, commits the write long after it was made.

**Test.** `TestALifeCountsFromACommitThatWaitedForDisks` and `TestALifeCountsFromACommitThatWaitedForAMajority` in `verify/sim`. `test/known/deadline-counts-from-the-decision` shows what is left, and is expected to fail.
