# recovery-applies-a-refused-write

**State.** Open: no fix is possible without losing acknowledged writes. The writes are listed, and a flag drops them.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** An owner logs a write that never commits. The other two replicas go on, and answer its cancel with NOT_APPLIED.
Their disks are then lost, and `shard recover` revives the shard from the old owner, with that write applied.

**Cause.** A recovery keeps all of the survivor's log, and nothing that is left says whether its last entries committed. These two histories leave the same disk:

1. n1 owns the shard, and logs a write. n2 and n3 sync it, and the client is told `APPLIED`. n1 is killed before it logs that the write has committed, which it does only with its next entry.
2. n1 logs the same write, but it reaches nobody. n1 is killed. n2 and n3 go on, and answer its cancel with `NOT_APPLIED`.

In both, the disks of n2 and n3 are then lost. Keeping the write is wrong in the second, and dropping it loses an acknowledged write in the first.
A second sync before each answer would tell these two apart, but not the second from a third, in which n2 had got the write, and acknowledged its retry as the next owner.

**Fix.** None can be right in both. `shard recover` now lists each such write as in doubt, by its id and key, and the operator chooses. With `--drop-in-doubt` they are given up, their ids get `EXPIRED` with `LOST`,
and no refusal is ever overturned. That is the choice if the survivor is known to have been cut off while the others went on.

We weighed dropping them by default, or only those that the survivor had proposed itself. But a follower learns of a commit only with the next message, and a node that crashes forgets the last.
So after a plain loss of power nearly every busy shard has acknowledged writes in doubt, and a refused one takes a cut-off owner besides. The default still keeps them.

**Cost.** `--drop-in-doubt` needs format 4.

**Test.** `TestRecoveryListsTheWritesInDoubtAndCanDropThem` in `test`. `test/known/recovery-applies-a-refused-write` shows the default, and is expected to fail.
