# do-without-trusts-a-wrong-name

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A node is paused, and its name leads to a machine on which nothing listens. `do-without --accept-loss` took the refusal to mean that the node was gone, and gave up its word without `--anyway`.

**Cause.** A refusal, or a stranger's answer, is a fact about an address. It says something of a node only if the address is surely that node's.

**Fix.** Only what is found at an IP address counts (`catalog/dowithout.go`). To remember where the name last led would not do: after a reboot the node may be elsewhere, and the name out of date.

**Cost.** Where nodes go by names, a dead one always takes `--anyway`, as a machine that is off already did.

A displaced node also knocks at its old name (`catalog/move.go`). That was left, since there even silence counts as vacant: peers listen to one address only.

**Test.** `TestRefusalWhereANameLeadsShowsNothing` in `internal/control/catalog`.
