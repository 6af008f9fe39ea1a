# running-copy-stops-real-nodes

**State.** Open for a copy that was not detached. It is the cost of [a fix for lost writes](old-machines-serve-beside-a-survivor.md), and 1.0.0 does not have it.

**Found by** an independent test of that fix.

**How it showed.** A recovery is rehearsed on a copy at other addresses. The copy then runs with flags that name real nodes, and can reach them. Those stop serving within seconds, and with two of three stopped no read is answered.
No data is lost, and `waybill catalog decide rehearsal` ends it.

**Cause.** A node halts for any map whose [lineage](../lineage.md) has a recovery that it did not answer, also a caller's (`callersOffer` in `catalog/spread.go`).

**Fix.** None. To the nodes that it calls, such a copy looks just like the survivor of a real recovery that has moved since. They used to ignore both, and lost the writes that they then acknowledged.
Nor does it help that the original of the survivor's disk runs too: [a real recovery may start from a copy](old-machines-refute-restored-survivor.md), and all three old machines return.
To have the copy stop in their place would let old machines stop a real recovery. [The other ways](rehearsed-disk-overrules-sound-nodes.md) fail as for a single disk.
To ignore a caller while all the originals run [was built](../runs/serve-beside-a-rival.patch). This bug's script then passes, and after a real recovery from a copy the old machines give reads that lack an acknowledged write.
Keep a copy on a network that can't reach the cluster.

**With a new id.** `waybill detach` [gives a copy a cluster id of its own](../operator-moves-catalogs.md#a-new-id-for-a-copy), and the manual now makes that the first step of a rehearsal. The real nodes take neither a map nor a packet from such a copy.
That ends the bug for whoever takes the step (`TestDiskOfADetachedRehearsalStopsNobody` in `test`). A copy that keeps the id still looks like the survivor of a real recovery, so the argument above holds for it, and so does the expected failure.

**Test.** `test/known/running-copy-stops-real-nodes` is expected to fail.
