# old-disk-never-rejoins-after-a-recovery

**State.** Open. It came with the fix of [old-disks-condemn-restored-survivor](old-disks-condemn-restored-survivor.md), which lost data. Emptying the node ends it.

**Found by** an independent test of the fixes to maps.

**How it showed.** The cluster was once recovered, and is healthy. n3's directory is copied. The disks of n1 and n2 are replaced, one at a time, and n3 is later put back
from its copy. It never rejoins: it "waits for" n1 and n2, which are up, and `status` advises `node do-without n1 n2 --accept-loss`.
CONTROL=1 leaves out the recovery. ADVICE=1 takes that advice.

**Cause.** engine/liveness/witness.go:57-61. `Recovered` never ends, and has a node ignore any accuser whose disk it does not know, though that disk may be later than the recovery and not earlier.

**Fix.** None has been tried yet.

**Test.** `test/known/old-disk-never-rejoins-after-a-recovery`, which is expected to fail.
