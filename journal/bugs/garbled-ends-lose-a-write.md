# garbled-ends-lose-a-write

**State.** Fixed, once the cluster has format 4.

**Found by** the test that found [unreadable-tail-loses-writes](unreadable-tail-loses-writes.md).

**How it showed.** One bit flips in the last batch of each of three nodes. They start, the cluster is healthy, and it answers 840 where 880 was acknowledged.

**Cause.** A replica in doubt took any peer's word for how far it might have got, also that of one which had lost the same write.

**Fix.** The identity records that a garbled end was cut off, until the node has made up for it, and a replica's word says so. If such replicas are a majority, they wait for each other
(`shard/inquiry.go`) until an operator accepts the loss. The garbled batch is still cut off at the start.

**Cost.** A flag in the word (format 4), and one in the identity, which 1.0.0 ignores. If a loss of power garbles a sector on most of a shard's disks, the shard waits for
`waybill node do-without --accept-loss`, though no acknowledged write may be missing.

**Test.** `TestMajorityWithGarbledEndsWaitsForAnOperator` in the simulator.
