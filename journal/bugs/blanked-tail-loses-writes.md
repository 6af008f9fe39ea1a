# blanked-tail-loses-writes

**State.** Fixed, while the machine stays up. After a reboot it is a case of [two-bad-disks-lose-a-write](two-bad-disks-lose-a-write.md).

**Found by** an independent test of the second round of fixes to restarts.

**How it showed.** A cluster of one node acknowledges some 20 collections of 40, and is killed. The last page of its log then reads as zeros.
Its machine stays up, so the node's own mark shows that the log was synced further. It served a lower total all the same, and was "healthy". So did three nodes with the same fault.

**Cause.** A blank sector passes for a torn write. A disk that fell short of its mark was only suspect, and any peer's word made up for that: also the word of one that had lost the same write, or of no peer at all.

**Fix.** Such a log counts as [cut](garbled-ends-lose-a-write.md) (`identity/kept.go`), so a majority of them waits for an operator. Two holes in that rule are closed too (`shard/inquiry.go`).
A sole voter had nobody to wait for, and now waits for leave to do without itself. And a cut log no longer counts towards the majority that excuses a lost disk, which mattered with five replicas.

**Cost.** A cluster, or a lone node, that is put back on purpose on machines that stayed up waits for `waybill node do-without --accept-loss`. With more than one voter the rule needs format 4.

**Test.** `TestSoleVoterThatFallsShortOfItsMarkWaitsForAnOperator`, `TestMajorityThatFallsShortOfItsMarksWaitsForAnOperator` and `TestTwoCutLogsAndALostDiskOfFiveWaitForAnOperator` in the simulator.
