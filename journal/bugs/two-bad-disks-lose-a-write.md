# two-bad-disks-lose-a-write

**State.** Open. No fix is possible that lets a cluster come back by itself from a loss of power.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format, since a snapshot takes back whatever new record we might write.
More witnesses don't help in the first row, which has only three nodes: the one node that is not put back was away during the write.
A client that sent the last position that it had seen could only report the loss afterwards. The write would stay lost, and other clients would still read the old total.

**Found by** reasoning about [the rule for restarts](../old-disks.md#the-cases-that-are-left).

**How it showed.** n3 is away. The volumes of n1 and n2 are snapshotted, and the two acknowledge a write. All machines reboot, and both volumes are rolled back. The cluster is healthy, and the write is gone.

**Cause.** Each row has two histories that leave the same bytes on every disk and in every memory. So the nodes do the same in both, and in the second they must serve.

| A write is lost | Nothing is lost |
|---|---|
| The above. | Power fails at the moment of the snapshots. |
| The same, but one holder's disk is empty, or has a bad block. | Power fails at that moment, and harms that one disk. |
| One holder is rolled back to before [a move to a node that has joined since](old-disk-and-reused-former-member.md), and is down. The one other member that knew of the move has an empty disk. | Power fails at the moment of the snapshot, and harms that one disk. |
| The first, with copies for snapshots. | All nodes stop at that moment, and two are moved with `cp`. |
| The one replica is rolled back, or its log's last page turns to zeros, at a reboot. | Power fails just before that page is written. |
| A virtual machine is put back with its memory, beside peers that have forgotten its marks. | It was paused since that moment. |

Only the clients know better. A write that one sends again is applied anew.

**Fix.** Wherever a majority of the disks does show a loss, the shard waits for an operator: see [blanked-tail-loses-writes](blanked-tail-loses-writes.md) and [salvage-of-old-copies](salvage-of-old-copies.md).

**A second look** found no way round the first row. Each node would have to wait for an operator after every loss of power, or keep a counter that no snapshot takes back, which plain machines lack.
The requirements say that a write "survives any minority of replicas crashing", and this is a majority. A client could send the last position that it has seen, but that protects no other client's reads.
For the rows with an empty disk, a narrower wait [was built and measured](old-disk-and-reused-former-member.md).

**Test.** `test/known/two-bad-disks-lose-a-write`, which is expected to fail.
