# old-disks-condemn-restored-survivor

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** A shard is recovered from a node that was put back from a copy, one restart old, and acknowledges a write. Both lost disks then turn up. The survivor set its data aside, caught up from them, and deleted the folder: 4040 became 40.

**Cause.** The old disks remember a run that the survivor's copy does not, and two such marks condemn a disk. Nothing noted that they are of the history which the recovery gave up.

**Fix.** Once a shard has been recovered, a node ignores the accusation, and the packets, of any disk but the one that it last knew under that name (`liveness/witness.go`). At the recovery those were the successors.
The old disks [dispute](rehearsed-disk-overrules-sound-nodes.md) the survivor's map. A node that takes a recovery while it is closed or in doubt drops its marks of the peers that it has no contact with, so they can then work with the survivor.

**Cost.** Disks that were later than the recovery [were ignored too](old-disk-never-rejoins-after-a-recovery.md), and before format 4 still are. A node that is in doubt during a recovery is no longer a witness against a peer that is out of contact at that moment.

**Test.** `TestOldDisksDoNotCondemnASurvivorThatCameFromACopy` in `test`, `TestDisksThatARecoveryGaveUpCondemnNobody` in `internal/engine/liveness`, and its story in `internal/control/catalog`.
