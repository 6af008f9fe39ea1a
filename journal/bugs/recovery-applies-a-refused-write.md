# recovery-applies-a-refused-write

**State.** Its id now says `LOST`. For the effect no fix is possible without losing acknowledged writes that the survivor holds. The writes are listed, and a flag drops them.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** An owner logs a write that never commits. The other two replicas go on, and answer its cancel with NOT_APPLIED.
Their disks are then lost, and `shard recover` revives the shard from the old owner, with that write applied.

**Cause.** A recovery keeps all of the survivor's log, and nothing that is left says whether its last entries committed. These two histories are the same to n1, in every byte of its disk and its memory, and in every packet:

1. n1 owns the shard, logs a write and sends it. It hears nothing more. n2 and n3 have got the write, go on, and answer its retry with `APPLIED`.
2. n1 logs and sends the same write. It hears nothing more. n2 and n3 have not got it, go on, and answer its cancel with `NOT_APPLIED`.

In both, the disks of n2 and n3 are then lost. Keeping the write is wrong in the second, and dropping it loses an acknowledged write in the first.
A follower is no better off: the entry that it got last may have been acknowledged, or its owner may have crashed before its own sync, and then have refused the id.

**Fix.** None can be right in both. `shard recover` now lists each such write as **in doubt**, by its id and key, and the operator chooses. With `--drop-in-doubt` they are given up, their ids get `EXPIRED` with `LOST`,
and no refusal is ever overturned. That is the choice if the survivor is known to have been cut off while the others went on.
The list leaves out [what a surviving owner knows to have committed](drop-in-doubt-loses-known-write.md).
Either way the id [gets `LOST`](recovery-changes-a-result.md). The reverse, [an applied write that turns out refused](recovery-refuses-an-applied-write.md), is fixed.

We tried dropping by default what the survivor had proposed and never answered. That lost the write of the first history, and [was undone](recovery-drops-a-write-it-holds.md).
Dropping all that is in doubt would be worse: after a plain loss of power nearly every busy shard has acknowledged writes in doubt, while a refused one takes a cut-off survivor besides.

**A second look** found three choices in that proof, and none that can go the other way:

| Instead | Why not |
|---|---|
| n2 and n3 refuse no id while n1 is away, as it may hold that id. | A cancel or a failed condition would then stay `UNKNOWN` until one dead node is back, and so would its client's later writes to the shard. The requirements give a failover 10 s. |
| They acknowledge only once a majority *knows* of the commit. | n1 need not be in that majority, so it is as unsure as before. |
| The verb stops until the operator has chosen. | The operator knows no more than n1, and `--accept-loss` is promised to revive every shard. |

To keep the write doubles nothing. If its client has issued it again under a new id, that was logged after n1's log ends, and is lost with the two disks.

**Test.** `TestRecoveryListsTheWritesInDoubtAndCanDropThem` in `test`. `test/known/recovery-applies-a-refused-write` plays the second history without the flag, and is expected to fail.
