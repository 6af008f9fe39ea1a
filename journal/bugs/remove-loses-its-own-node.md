# remove-loses-its-own-node

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `node remove n1 n2 n3`, with only n1 in `--addr`, failed after a minute. Some of the nodes stayed listed, drained.

**Cause.** The verb removed them in the order given. A removed node stops, so nobody was left to ask for the rest.

**Fix.** The list of nodes marks the one that gave it, and the verb removes that one last (`admin/await.go`). It does not turn to the other nodes' addresses, which the operator may be unable to reach.

**Cost.** One more request. `node list --json` has `asked`. A node of 1.0.0 marks none, so name it last, or ask one that stays.

**Test.** `TestRemoveTakesTheNodeThatItAsksLast` and `TestNodeThatMayLagSaysSo` in `internal/control/admin`.
