# deferred-follow-ups-have-no-age

**State.** Open, and only in [the draft of format 10](../format-10.md). It must be mended before that is frozen.

**Found by** an independent test of the fixes to locks.

**How it shows.** Follow-ups wait for 15 s behind the locks of a dead home. `status` and the metric give their age as 0, so the alert `WaybillFollowUpsLate` can't fire.

**Cause.** `Owner.FollowUps` counts the deferred follow-ups, but takes the lag only from the source's queue. `lock.Deferred` has no time.

**To try.** Keep the follow-up's number, which is a time, in `lock.Deferred`.

**Test.** `test/known/deferred-follow-ups-have-no-age` is expected to fail.
