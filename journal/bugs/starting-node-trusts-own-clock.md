# starting-node-trusts-own-clock

**State.** Fixed, but for a remnant.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** After an outage one node of three is up first, and its wall clock is a day slow. The other two clocks are right.
Until it has cluster time, it takes tokens by its own clock alone, and dates revocations by it. So:
1. `token revoke` reports success, but spares the token, which writes once the cluster is back;
2. an admin's token that expired 12 hours ago revokes a name, and that holds for good.

**Cause**, by the lines of 1.0.0. internal/auth/token/check.go:81 distrusts the node's own clock only when it would refuse, and believes it when it accepts (:107, readOr).
control/admin/revoke.go:41 takes `until` from the same clock.

**Fix.** A node dates no revocation until it has cluster time. Until then it refuses a token that had ended by the last time in its log.
It adds what its own monotonic clock has run since, and the time that it was stopped, if its machine stayed up.

**Tried.** A rebooted node took no token while its wall clock was earlier than at its last note of the time. But a fast clock that has been mended looks the same, and [its node could not rebuild the catalog](mended-clock-refuses-all-tokens.md). We undid it.

**What can't be fixed.** A token that ended while the machine was off, or any on a node that has not opened a log yet, is still judged by its own clock for `init`, `catalog rebuild` and reports. Those must work where no majority is.
Two histories look the same to a node that is alone: it boots a minute after the token's end on a clock that is two minutes slow, or a minute before its end on a right one. To refuse all tokens would leave no way to rebuild the catalog.

**Cost.** After an outage of all nodes, `token revoke` waits for most of them. A lone node whose boot clock has leapt needs a token that lasts so much longer.

**Test.** `TestAnExpiredTokenStaysSoOnSlowClocks` and `TestANodeWithoutTheTimeGoesByItsMonotonicClockToo` in `internal/auth/token`, and `TestANodeWithoutTheTimeDatesNoRevocation` in `internal/control/admin`.
`test/known/starting-node-trusts-own-clock` shows what is left, and is expected to fail.
