# do-without-always-needs-anyway

**State.** Fixed.

**Found by** an independent review of the fix of [do-without-trusts-a-wrong-name](do-without-trusts-a-wrong-name.md), which caused it.

**How it showed.** Where nodes went by names, `do-without --accept-loss` always needed `--anyway`. That also passes over the guard against a likely loss.

**Cause.** No refusal counted under a name, and one flag stood for two different promises of the operator's.

**Fix.** All running nodes are asked where their links last proved the absent one. It is gone if it is at none of those addresses, nor where its name leads (`catalog/dowithout.go`).
If none has met it, a refusal counts when its name leads to loopback and the asking node listens there. Names alone [would not do](do-without-trusts-names-on-loopback.md), as wrong ones often lead there.

Otherwise the operator vouches with `--down`, which leaves the other guard standing. `--anyway` means what it did, so that scripts go on working, and the verb now names each likely loss that it passes over.

**Cost.** Under names, a node that no running process has dialed takes `--down`, as after a restart of all. So does one whose calls come from another address than that which it is dialed at.
A node that has moved unseen by all, while its name is wrong, passes for dead, as it does under IP addresses.

**Test.** `TestRefusalCountsWhereALinkLastProvedTheNode` and `TestRefusalCountsInAClusterOnLoopback` in `internal/control/catalog`, `TestOnlyAHandshakeProvesWhereANodeIs` in `internal/transport/peer`, and `TestCopyOfAStoppedNodeCondemnsNobody` in `test`.

The dials have since been deleted, with their tests: a node that gives no report [always takes `--down`](long-paused-node-passes-for-dead.md).
