# recovery-changes-a-result

**State.** Fixed.

**Found by** an independent test of the operator's tools, with [recovery-refuses-an-applied-write](recovery-refuses-an-applied-write.md).

**How it showed.** An owner logs a write with the total 4040, and dies before that commits. The other two replicas go on, add 100, and answer the retry with `APPLIED` and 4140.
Their disks are then lost, and `shard recover` revives the shard from the old owner. The id gets `APPLIED` and 4040. The write is there once, and that total agrees with the revived record, but it is not the one that was acknowledged.

**Cause.** That of [recovery-applies-a-refused-write](recovery-applies-a-refused-write.md). The survivor's disk and memory are the same if the others did get the entry, and acknowledged 4040.

**Fix.** A recovery keeps the effect of a write in doubt, and rewrites its completion record to `LOST` (`shard/remains.go`). That answer is true in both histories.
We first rejected this, as it hides writes that stand. But `LOST` has always meant "may have applied", and a wrong result is worse than none.

**Cost.** After a plain loss of power nearly every busy shard has acknowledged writes in doubt. A retry of one now gets `LOST`, where its result would have been right.

**Test.** `TestWriteInDoubtSaysLost` in `internal/verify/sim`.
