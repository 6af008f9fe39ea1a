# remove-zone-counts-a-dead-node

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `remove-zone` was accepted although the running nodes lacked the room, and filled their disks to 95%.

**Cause.** A node of unknown size counted as room for a replica of every shard. That was so of a dead node, and of one that had failed to measure its disk.

**Fix.** A node that is down is no room, and the command is refused while a running node has not measured its disk.

**Cost.** A node that is down only for the moment can make the command refuse.

**Test.** `TestADeadNodeIsNoRoomForALostZone` in `internal/control/admin`.
