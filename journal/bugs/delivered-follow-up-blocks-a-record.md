# delivered-follow-up-blocks-a-record

**State.** Fixed. It was only ever in [the draft of format 10](../format-10.md).

**Found by** an independent test of the fix for [`follow-ups-of-a-part-cross`](follow-ups-of-a-part-cross.md).

**How it showed.** A write had a part and a follow-up, and both applied. Its home lost its majority within half a second. Later writes to the part's record with a follow-up
for the same key then got `LOCKED` until that home was back. Nothing was lost.

**Cause.** Only the home could end a trail, and it is asked only at a tick, or when a write waits. The trail had the number of the part's commit, which the follow-up's target never sees.

**Fix.** A commit carries the number of its write's first follow-up, so each trail has its own follow-up's. If the home does not answer, the record's shard asks the target for its mark.
A write now waits only if the earlier follow-up has really not arrived, or if neither shard answers.

**Cost.** Nine bytes in each commit of a write that has follow-ups. A trail that an earlier build of the draft has logged can still be ended only by its home.

**Test.** `TestAFollowUpsTargetAnswersForItsDeadHome` and `TestACommitHasTheNumberOfItsFirstFollowUp` in `engine/owner`.
