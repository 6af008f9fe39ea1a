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

**A token that ended while the machine was off** was still judged by the node's own clock for `init` and `catalog rebuild`, which must work where no majority is.
Now a rebooted node without the time allows for a clock that is 48 hours slow: it takes `catalog rebuild` only from a token that has so long left, by its clock and by its log. So does a member that has run no round yet.
That locks nobody out, on a mended clock either, as a token may be issued for longer.

**The other repairs** were still open to such a token, `node do-without --accept-loss` among them. They now have the same margin: that one, `catalog decide`, `shard recover`, `node remove`, `retire` and the revocation of a certificate (`server/repairs.go`).
[An earlier margin on all verbs](day-token-cannot-recover.md) locked operators out. This one spares reports, the question of who waits, and the verbs of daily use, and its refusal says how to get a token that will do.
Nodes that wait for a dead one still agree on the time, so any good token will do once half of the nodes are up. With fewer, no shard can serve anyway.
To demand a node's certificate instead would have needed a key that operators don't keep at hand.

**What is left.** A clock that is over 48 hours slow, after an outage of over 48 hours. To a node that is alone, that is a right clock after a short outage. Reports and the verbs of daily use still go by its own clock, so that they work in an outage. Those that edit the map need the catalog's majority, which in a large cluster can be up without half of the nodes. So does a node on an empty disk.

**Cost.** After an outage of all nodes, `token revoke` waits for most of them. A lone node whose boot clock has leapt needs a token that lasts so much longer.
An operator whose token has under 48 hours left needs a new one to make a repair through a rebooted node, while over half of the nodes are away. The refusal says so.

**Test.** `TestAnExpiredTokenStaysSoOnSlowClocks` and `TestANodeWithoutTheTimeGoesByItsMonotonicClockToo` in `internal/auth/token`, and `TestANodeWithoutTheTimeDatesNoRevocation` in `internal/control/admin`.
`TestARebootedNodeLetsNoTokenNearItsEndRebuildTheCatalog` is in `test` and in `internal/auth/token`. `TestRebootedNodesThatHearEachOtherLetADaysTokenDoWithoutANode` is in `test`. `test/known/starting-node-trusts-own-clock` shows what is left, and is expected to fail.
