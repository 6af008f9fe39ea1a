# do-without-trusts-a-wrong-name

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A node is paused, and its name leads to a machine on which nothing listens. `do-without --accept-loss` took the refusal to mean that the node was gone, and gave up its word without `--anyway`.

**Cause.** A refusal, or a stranger's answer, is a fact about an address. It says something of a node only if the address is surely that node's.

**Fix.** At first only what was found at an IP address counted. That [cost more than the bug](do-without-always-needs-anyway.md), and that page has today's rule.

A displaced node also knocks at its old name (`catalog/move.go`). That was left, since there even silence counts as vacant: peers listen to one address only.

**Test.** `TestRefusalWhereANameLeadsShowsNothing` in `internal/control/catalog`.

The dials have since been deleted, with their tests: a node that gives no report [always takes `--down`](long-paused-node-passes-for-dead.md).
