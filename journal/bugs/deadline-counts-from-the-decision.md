# deadline-counts-from-the-decision

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** Both followers' disks stalled for 8 s while a write gave a record 10 s to live. The record was gone 2 s after the write was answered.
A first fix covered only pauses between commits, under one owner. A life was still short if its write stood in a queue that moved steadily, or if another replica, or a restarted one, committed it.

**Cause.** The deadline is fixed when the owner decides the write, and the odometer ran on while the entry waited for its commit.

**Fix.** [The odometer](../time-that-counts.md) gets no further than a second beyond an entry that sets a deadline, until that entry is known to have committed.
An owner holds it back itself. Any other replica counts from a second before it learns of the commit, unless a replica that knew earlier has told it the entry's age.

**Cost.** Such a wait puts off the shard's other deadlines too. While writes with `expire` keep taking 3 s to commit, the shard's deadlines run at a third of their pace.
Nodes of 1.4.0 tell ages by the old rule, so a life can still be short during an upgrade.

**Test.** The `TestALifeCountsFromACommit...` in `verify/sim`, and `TestALifeCountsFromACommitThatWaitedInAQueue` in `engine/owner`. Every seed now also counts each life from when its write applied.
That check found one more case: the owner read a large record's new deadline from a head that it had already given to the cache, and so could miss it. It now reads what it logs.
It also showed that the owner and its heir each took a second. They now share one.

**The check of the odometer's pace.** After this fix, seed 7000000000000002360 failed it, because a write with a time to live had waited 7.7 s outside the log. The check was then made to rest on the owner's word that such a write waits.
An independent test found that the seed broke no promise, but that the check had become blind: with an owner that believed in a wait for 40 entries too long, it caught nothing, where it had caught 5 seeds of 60.
So it now takes that word only while the simulator itself knows of such a write or follow-up that has yet to end. It catches that planted fault again, and the seed passes.
A second reader still found it looser than before. Any unfinished write with a time to live backs the owner's word, short waits in a row share one timer, and a rest ends the whole spell.
A check that is as strict would excuse only the spans from a second after each such write reaches the owner until it ends, and never ask the owner. That is not built.
