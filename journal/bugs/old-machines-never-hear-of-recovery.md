# old-machines-never-hear-of-recovery

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix of rival maps](../catalog.md#rival-maps), after 1.0.0.

**How it showed.** Two of three nodes are replaced by machines at other addresses, and the shard is recovered from the third. The old processes start again, with all others in reach.
They refused the recovery's map and served for good: a read gave 40 where 4040 was acknowledged, and one id was applied twice.

**Cause.** A node refused every map that had it at another address, and left a working catalog only for more nodes. Both rules were meant for a copy. But a replaced machine sees the same, and those that a recovery gave up are a majority.

**Fix.** A node takes a map with a recovery, and so stops, if that map's catalog works, another machine runs on it under the node's name, and a node of its own map runs on it at the address that it knows (`catalog/rival.go`).
A copy that has moved off has no such node. A node that was removed, and not replaced, takes such a map if more nodes run on it.

**Cost.** None in speed. Old machines still serve for the moment that it takes to ask, and [while they reach none of those](old-disks-serve-after-recovery.md).
If their successors had their very addresses, and they have not rebooted, they go on serving unless more nodes run on the recovery's map: they [can't tell it from a rehearsal's](old-disks-block-recovery.md).

**Test.** `TestOldMachinesGiveWayToTheirSuccessorsAfterARecovery` and `TestRecoveryOnACopyThatHasMovedOffDisplacesNobody` in `internal/control/catalog`.
