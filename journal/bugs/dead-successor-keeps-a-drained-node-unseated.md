# dead-successor-keeps-a-drained-node-unseated

**State.** Fixed.

**Found by** an independent test of the fix of [drained-node-loses-a-needed-seat](drained-node-loses-a-needed-seat.md).

**How it showed.** A draining node's successor in the catalog died before it voted, and the draining node was restarted. The catalog stayed on two voters. With five nodes, such a successor holds the drain until `--replace-after`.

**Cause.** `balancer/seats.go` waited for any silent node that had a seat, even if that had no vote.

**Fix.** The seat of a silent node that has no vote does not count, so the draining node gets its own back. Once all votes are there without it, it goes to another node.
To take it away at once was [tried first](unseated-node-is-ready-without-a-vote.md).

**Cost.** The successor of a node that still votes loses its seat if it misses one survey before it votes. If it is given one again, its member starts afresh.

**Test.** `TestSuccessorThatDiesBeforeItVotesMakesRoom` in `internal/control/balancer`.
