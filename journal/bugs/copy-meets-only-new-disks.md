# copy-meets-only-new-disks

**State.** Open.

**Found by** reasoning about [ancestry](../ancestry.md), and then a story in the simulator.

**How it showed.** A shard is on n1, n2 and n3, and n3 is stopped. The three are copied, and the copies serve. The real shard moves from n1 to n4, and n1 gets a new disk. While n2 is down, the copy of n3 comes back on its own machine.
It follows n4, and applies the real entries on top of the copy's. It could then own the shard, and **answer from a history that never was**.

**Cause.** Only n2 has run in both histories, so only n2 can tell. The copy's start is proven, so it needs a majority of its voters, and not all. n1 counts for that, though its marks went with its disk.

**Tried.** While n2 is up, the copy stays silent. To wait for n2 when it is down would also silence a sound replica that has missed a move, and stop a shard that has a live majority.
Not built: a random id for each term, which every append names. The log itself would then show the fork.

**Way out.** Wipe a copy's disks when it has done its work. A copy that comes back on another machine, or after a reboot, waits for n2.

**Test.** `test/known/copy-meets-only-new-disks`, which is expected to fail.
