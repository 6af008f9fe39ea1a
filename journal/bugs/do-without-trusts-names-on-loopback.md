# do-without-trusts-names-on-loopback

**State.** Fixed.

**Found by** an independent test of the fix of [do-without-always-needs-anyway](do-without-always-needs-anyway.md), which caused it.

**How it showed.** Three nodes went by names, off loopback. One was paused, and the others rebooted, one of them on an old disk. Then all names came to lead to 127.0.0.1.
`do-without --accept-loss` gave up the paused node without `--down`, and the total was 40 where 80 was acknowledged.

**Cause.** To learn whether all is on one machine, the node looked up its own name. So it asked the name service that it distrusts.

**Fix.** It goes by the address that its port for peers is bound to (`catalog/dowithout.go`). The absent node's name must still lead to loopback too.

**Cost.** Nodes on one machine that go by names and listen on all addresses need `--down` for a node that no running one has met.

**Test.** `TestRefusalWhereANameLeadsShowsNothing` in `internal/control/catalog`, which fails without either half of the guard.

The dials have since been deleted, with their tests: a node that gives no report [always takes `--down`](long-paused-node-passes-for-dead.md).
