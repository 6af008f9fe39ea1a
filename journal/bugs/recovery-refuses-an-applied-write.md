# recovery-refuses-an-applied-write

**State.** Fixed. 1.0.0 has it. Its other form, an id that stays `APPLIED` with [another result](recovery-changes-a-result.md), is open.

**Found by** an independent test of the operator's tools.

**How it showed.** An owner logs that a "delivered" has failed its condition, or was cancelled, and dies before that commits. The other two replicas go on, and answer the retry with `APPLIED`. Its follow-up pays $40 in another shard.
Their disks are then lost, and `shard recover` revives the shard from the old owner. The id got `NOT_APPLIED`, so a caller that reissued it would pay twice. The verb listed it with `key ""`.

**Cause.** A recovery kept the completion records of [entries that may never have committed](recovery-applies-a-refused-write.md), and a record answers before `LOST` does.

**Fix.** A refusal has no effect, so no data goes with it. The survivor leaves out each one that is in doubt (`shard.Replica.Tail`), and its id gets `LOST`. The verb tells it how far the log is known to have committed, and lists those ids apart.

**Cost.** A refusal in doubt that had committed now gets `LOST` too, as nothing that is left tells the two apart. That is never false, and the write can still never apply. A survivor that runs 1.0.0 keeps its refusals as before.

**Test.** `TestRecoveryKeepsNoRefusalInDoubt` in `test`, with `-tags thorough`. The simulator now checks that no recovery records an applied write as refused, which catches the planted bug `recovery-keeps-refusals-in-doubt`.
Two of its checks make room for just those refusals: that a recovery keeps all that a survivor holds, and that a kept write follows its predecessor's record.
