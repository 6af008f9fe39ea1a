# backup-has-an-erased-follow-up

**State.** Fixed. 1.4.0 has [the wider bug](backup-after-erasure-has-the-events.md).

**Found by** an independent test of the operator's tools.

**How it showed.** A follow-up appended an event, the record was erased, and a single backup was begun within five seconds. Its images had the key and the event.

**Cause.** A delivered follow-up stays in its source's slot until the next sweep, and the checkpoint that the backup asked for saved that slot.

**Fix.** A node has its owners sweep their slots before that checkpoint.

**Cost.** A single backup of a cluster with follow-ups begins about half a second later.

**What is left.** An owner that can't sweep within seven seconds, as in an overload, gives its image all the same.

**Test.** `TestABackupJustAfterAnErasureLacksTheFollowUpThatBroughtTheEvent` in `test`.
