# recovery-changes-a-result

**State.** Open: no fix is possible without taking their results from acknowledged writes that the survivor holds. The writes are listed, and a flag drops them. 1.0.0 has it.

**Found by** an independent test of the operator's tools, with [recovery-refuses-an-applied-write](recovery-refuses-an-applied-write.md).

**How it showed.** An owner logs a write with the total 4040, and dies before that commits. The other two replicas go on, add 100, and answer the retry with `APPLIED` and 4140.
Their disks are then lost, and `shard recover` revives the shard from the old owner. The id gets `APPLIED` and 4040. The write is there once, and that total agrees with the revived record, but it is not the one that was acknowledged.

**Cause.** That of [recovery-applies-a-refused-write](recovery-applies-a-refused-write.md). The survivor's disk and memory are the same if the others did get the entry, and acknowledged 4040.

**Fix.** None can be right in both: there the id is owed 4040, and here 4140 or `LOST`. To keep the effect and answer `LOST`, as is done for a refusal, would hide writes that stand, and a caller that reissued one would double it.
After a plain loss of power nearly every busy shard has such writes. `APPLIED` without results would break every client, as each operation is owed one.
`shard recover` lists the write as in doubt, and says that it may have got other results. With `--drop-in-doubt` its id gets `LOST`.

**Test.** `test/known/recovery-changes-a-result`, which is expected to fail.
