# starting-node-trusts-own-clock

**State.** Open.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** After an outage one node of three is up first, and its wall clock is a day slow. The other two clocks are right.
Until it has cluster time, it takes tokens by its own clock alone, and dates revocations by it. So:
1. `token revoke` reports success, but spares the token, which writes once the cluster is back;
2. an admin's token that expired 12 hours ago revokes a name, and that holds for good.

**Cause**, by the lines of 1.0.0. internal/auth/token/check.go:81 distrusts the node's own clock only when it would refuse, and believes it when it accepts (:107, readOr).
control/admin/revoke.go:41 takes `until` from the same clock.

**Fix.** None has been tried yet.

**Test.** `test/known/starting-node-trusts-own-clock`, which is expected to fail.
