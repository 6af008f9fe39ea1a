# deferred-follow-ups-have-no-age

**State.** Fixed. It was only ever in [the draft of format 10](../format-10.md).

**Found by** an independent test of the fixes to locks.

**How it showed.** Follow-ups waited for 15 s behind the locks of a dead home. `status` and the metric gave their age as 0, so the alert `WaybillFollowUpsLate` could not fire.

**Cause.** `Owner.FollowUps` counted the deferred follow-ups, but took the lag only from the source's queue. `lock.Deferred` had no time.

**Fix.** `lock.Deferred` keeps the follow-up's number, which is about the time of its write, and the lag counts from the lowest.

**Cost.** Eight bytes for each deferred follow-up. One that an earlier build of the draft has deferred has no number, and adds nothing to the lag.

**Test.** `TestAFollowUpWaitsBehindALockAndItsLineGoesOn` in `engine/owner`, also across a change of owner.
