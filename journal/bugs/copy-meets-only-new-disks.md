# copy-meets-only-new-disks

**State.** Open.

**Found by** reasoning about [ancestry](../ancestry.md), and then a story in the simulator.

**How it showed.** A shard is on n1, n2 and n3, and n3 is stopped. The three are copied, and the copies serve. The real shard moves from n1 and n2 to n4 and n5, and n1 and n2 get new disks. The copy of n3 comes back.
It follows n4, and applies the real entries on top of the copy's. It could then own the shard, and **answer from a history that never was**.

**Cause.** Marks are between disks. The two that had run in both histories are gone, and n4 and n5 have never seen the real n3.
A node that holds no replica and has rebooted counts as gone too, as it gives way to any mark. So in seed 6000000000009000929 a real replica took the place of a copy's.

**Tried.** While one of the two is left, the copy waits for it, also if it is down.
Not built: a random id for each term, which every append names. The log itself would then show the fork.

**Way out.** Wipe a copy's disks when it has done its work.

**Test.** `test/known/copy-meets-only-new-disks`, which is expected to fail.
