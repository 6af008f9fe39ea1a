# mended-clock-refuses-all-tokens

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** Three nodes ran on clocks that were an hour fast. Two were lost, and the third rebooted on a right clock. It refused every token, so `catalog rebuild` failed.

**Cause.** So as [not to trust a slow clock](starting-node-trusts-own-clock.md), a rebooted node took no token while its wall clock was earlier than its last logged time. A clock that has been mended is so too.

**Fix.** That is undone. The node still refuses any token that had ended by its mark.

**Cost.** The older bug again takes any slow clock, and not only one that is slow by less than the outage.

**Test.** `TestARebootOnAMendedClockEndsNoLongToken` in `internal/engine/clock`.
