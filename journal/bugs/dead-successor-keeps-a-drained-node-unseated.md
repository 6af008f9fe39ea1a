# dead-successor-keeps-a-drained-node-unseated

**State.** Fixed.

**Found by** an independent test of the fix of [drained-node-loses-a-needed-seat](drained-node-loses-a-needed-seat.md).

**How it showed.** A draining node's successor in the catalog died before it voted, and the draining node was restarted. The catalog stayed on two voters. With five nodes, such a successor holds the drain until `--replace-after`.

**Cause.** `balancer/seats.go` waited for any silent node that had a seat, even if that had no vote.

**Fix.** A silent node keeps its seat only if it votes. The seat then goes to another node, or back to the draining one.

**Cost.** A node whose member is new, or is being replaced, loses its seat if it misses one survey before it votes. If it is given one again, its member starts afresh.

**Test.** `TestSuccessorThatDiesBeforeItVotesMakesRoom` in `internal/control/balancer`.
