# old-disk-never-rejoins-after-a-recovery

**State.** Fixed from format 4 on. It came with the fix of [old-disks-condemn-restored-survivor](old-disks-condemn-restored-survivor.md), which lost data.

**Found by** an independent test of the fixes to maps.

**How it showed.** The cluster was once recovered, and is healthy. n3's directory is copied. The disks of n1 and n2 are replaced, one at a time, and n3 is later put back
from its copy. It never rejoins: it "waits for" n1 and n2, which are up, and `status` advises `node do-without n1 n2 --accept-loss`.

**Cause.** Once the map had a recovery, a node ignored any accuser whose disk it did not know, though that disk may be later than the recovery and not earlier.

**Fix.** A disk notes the latest recovery as of its first run, and its packets say so. One that is as late as ours is a witness like any other (`liveness/witness.go`).
And ours is the latest that this disk has held a replica of, whatever the map has: a copy from before a recovery has nothing of it to guard.

**Cost.** A few bytes a packet from such a disk. Before format 4 they are not sent, so a copy from after a recovery still waits until it is emptied, or until `finalize`.

**Test.** `TestOldDiskRejoinsAfterARecovery` in `test`, and `TestDisksThatARecoveryGaveUpCondemnNobody` in `internal/engine/liveness`.
