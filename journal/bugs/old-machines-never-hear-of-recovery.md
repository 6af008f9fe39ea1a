# old-machines-never-hear-of-recovery

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix of rival maps](../catalog.md#rival-maps), after 1.0.0.

**How it showed.** Two of three nodes are replaced by machines at other addresses, and the shard is recovered from the third. The old processes start again, with all others in reach.
They refused the recovery's map and served for good: a read gave 40 where 4040 was acknowledged, and one id was applied twice.

**Cause.** A node refused every map that had it at another address, and left a working catalog only for more nodes. Both rules were meant for a copy. But a replaced machine sees the same, and those that a recovery gave up are a majority.

**Fix.** A node takes a map with a recovery, whatever the numbers and addresses, if a node of its own map and one more run on it, and its catalog works ([Rival maps](../catalog.md#rival-maps)). With less proof it [stops serving until an operator decides](rehearsed-disk-overrules-sound-nodes.md).

The first fix looked for a successor at another address. So old machines that had not rebooted, and whose successors had their very addresses, went on serving beside the survivor, which 1.0.0 did not.

**Cost.** None in speed. Old machines [were slow to hear](old-machines-serve-beside-a-survivor.md), and still serve [while they reach no survivor](old-disks-serve-after-recovery.md).

**Test.** `TestOldMachinesStopServingOnceTheyReachTheSurvivor` in `test`. `TestOldMachinesGiveWayToTheirSuccessorsAfterARecovery`, `TestRecoveryOnACopyThatHasMovedOffDisplacesNobody` and `TestGeneratedRecoveriesStopAllThatReachTheSurvivor` in `internal/control/catalog`.
