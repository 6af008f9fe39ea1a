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
So it next took that word only while the simulator itself knew of such a write or follow-up that had yet to end.
A second reader still found it looser than before. Any unfinished write with a time to live backed the owner's word, short waits in a row shared one timer, and a rest ended the whole spell.

**The strict check** is in `sim/check_rests.go`. It never asks the owner whether a write waits, and no rest ends a spell. A rest is only subtracted from the span over which the odometer must keep up.

- A rest is noted when an entry that sets a deadline applies. So a write that is refused, fails or never ends excuses no entry. Entries apply in order, so all the rests that bear on one are known when it is checked.
- It begins a second after the later of two moments: when the write was first given or forwarded to the owner's machine, and when the owner's clock last showed a time before the entry's. A follow-up or an import has only the second.
- A read may be answered while such a write still waits. For it alone, a write that has reached the owner and not ended is a rest too, but no earlier than a second after the shard's last entry was begun.
- A closed shard, and the 4 s after it, are a rest. The horizon is excused nothing, as it does not go by the odometer.

Seed 7000000000000002360 passes, and so do 300 seeds of each of eight families. Two planted bugs hold the check: `a-wait-outlasts-its-commit` and `a-long-wait-closes-the-shard`.
