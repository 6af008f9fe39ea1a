# move-waits-for-a-full-disk

**State.** Fixed.

**Found by** a test of [full-node-replaced-again-and-again](full-node-replaced-again-and-again.md).

**How it showed.** An empty node with 1.5 MB free was given four shards of 3 MB. It failed to store their snapshots twice a second, and their moves never ended. `status` said healthy.

**Cause.** A node is ready although replicas that it was given after its start have yet to come, and the balancer replaced only nodes that were not ready.

**Fix.** For 10 s after its disk was too full for a snapshot, a node says so in its report. It then counts as [stuck](stuck-node-never-replaced.md) though it is ready.

**Cost.** It gives up the replicas that it had room for too. A report has one more field, which 1.0.0 lacks and ignores.

**Test.** `TestReadyNodeWithNoRoomForWhatItLacksIsReplaced` in `internal/control/balancer`.
