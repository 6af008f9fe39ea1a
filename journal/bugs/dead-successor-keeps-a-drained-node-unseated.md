# dead-successor-keeps-a-drained-node-unseated

**State.** Open. Nothing is lost, and `status` is degraded.

**Found by** an independent test of the fix of [drained-node-loses-a-needed-seat](drained-node-loses-a-needed-seat.md).

**How it showed.** A draining node's successor in the catalog died before it voted, and the draining node was restarted. The catalog stayed on two voters. With five nodes, such a successor holds the drain until `--replace-after`.

**Cause.** `balancer/seats.go` counts seats, and not votes.

**Fix.** None was tried. To drop a silent seat that never voted should mend both.

**Test.** None yet.
