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

**The verbs of daily use** and the requests for a shard's data were next. Those that edit the map need only the catalog's majority, which in a large cluster can be up without half of the nodes.
The list is now turned round: every admin's request has the margin, unless it is a report. A repair is refused for good, as before. Any other request gets a 503 with the same advice, so a script that reaches a node in its first second only waits.
A node on an empty disk has the margin too, until it has the time.

**What is left** is reports, which show no record and change nothing, and clocks that are over 48 hours slow. No rule can end either without locking a sound operator out:

- In both histories the nodes stop at noon, and an admin's token ends at 13:00. One machine boots, its clock shows 12:30, and it hears no other node.
- In the first it is 12:30, and the operator needs `waybill status` to find out what is down. In the second it is 14:00, and the token's former holder asks.

The disk, the clocks and the request are the same. The request can't carry a time that the node could believe, as its sender chooses it. To refuse both is the margin again, which [was tried on reports and verbs alike](day-token-cannot-recover.md).
With a token that ends 49 hours after 12:30, and a true time that is later still, the same two histories hold for any request, and for any margin.

**Cost.** After an outage of all nodes, `token revoke` waits for most of them. A lone node whose boot clock has leapt needs a token that lasts so much longer.
An operator whose token has under 48 hours left needs a new one for anything but a report through a rebooted node, while over half of the nodes are away. The refusal says so.

**Test.** `TestAnExpiredTokenStaysSoOnSlowClocks` and `TestANodeWithoutTheTimeGoesByItsMonotonicClockToo` in `internal/auth/token`, and `TestANodeWithoutTheTimeDatesNoRevocation` in `internal/control/admin`.
`TestARebootedNodeLetsNoTokenNearItsEndRebuildTheCatalog` is in `test` and in `internal/auth/token`. `TestRebootedNodesThatHearEachOtherLetADaysTokenDoWithoutANode` and `TestARebootedNodeLetsATokenNearItsEndOnlyReadReports` are in `test`. `test/known/starting-node-trusts-own-clock` shows what is left, and is expected to fail.
