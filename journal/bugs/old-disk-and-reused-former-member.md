# old-disk-and-reused-former-member

**State.** Fixed, but for the case under Left. 1.0.0 has it.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. Only A, C and D ever learn of the move, and all that they knew is put back, lost or down.
A new record would have to reach B, which is down throughout. The one other choice, to serve in neither history, was built and failed, as told below.

**Found by** an independent test of the core.

**How it showed.** A shard is on A, B and C, and B is down. A's volume is snapshotted. The shard moves from C to D, and acknowledges a write on A and D. C holds nothing now, and gets a new disk.
D is down, and A reboots on its snapshot. A and B served the shard as it was before the move: a strong read gave 40 for 80, also once D was back.

**Cause.** C's disk was gone, so it was excused, once the nodes of the placement had answered. But the placement came from a map as old as A's disk, and C was the one other node that could have told of the move.
Likewise a voter counted as removed if that map did not list it, though it might have joined since.

**Fix.** No lost voter is excused until every node of the map has answered, [even one that is listed as gone](time-out-excuses-the-holder.md). A voter that is newer than all the map's nodes is waited for, if the shard has acted on a later placement than the map's (`shard/inquiry.go`).
That takes the place of the like rule for [terse answers](upgraded-node-waits-for-removed-peers.md).

**Cost.** A rebooted replica one of whose peers has lost its disk waits for **any** node that is down, and not only for those of its shard. `status` names it, and `do-without` ends the wait.
A reboot of all machines with one empty disk heals by itself, as before.

**Second fix.** The two histories below differ outside the disks, if A's snapshot was made into a new volume. [That is now noticed](../volume-serials.md), and A then waits. They still hold for a volume that is reverted in place, or that shows no serial.

**Left.** The old map may not lead to D at all: D joined after the snapshot, and no node that answers has heard of the move. Every disk that runs is then as after a loss of power at the snapshot that destroyed C's, which must heal.
In both of these histories B has been down since before the snapshot, and then A, B and C start on rebooted machines:

1. D joins, the shard moves from C to D, and A and D acknowledge a write. A is put back, C's disk is lost, and D stays down.
2. Power fails at the moment of the snapshot, and destroys C's disk. D never exists.

A's and B's disks are the same in both, C's is empty, and no other node answers. So the shard serves in both, or in neither.
See [two-bad-disks-lose-a-write](two-bad-disks-lose-a-write.md). An operator who does without C, while it is down, also gives up what it knew of the move.

**That it serves is a choice.** [This patch](../runs/wait-for-a-lost-disk.patch) has it serve in neither. A rebooted replica then excuses a lost voter only if its own disk knew of the loss before, or an operator does without that node.

| | As it is | With the wait |
|---|---|---|
| The first history, on real nodes | 40 for 80 | no answer |
| The simulator's seeds 1 to 500, which harm only a minority | all mend | **68 do not mend**, 62 of them with a shard that has no owner |

It was not kept. It stops shards for good after one bad disk and one reboot, which the fault tests forbid, and in Kubernetes every new pod is a reboot.
And the operator's only way on is `do-without`, which gives the same 40. The requirements do not force either choice: they say that a write survives a minority, and here two of the shard's three disks were harmed.

A move could also wait until B has heard of D. But a dead B must be replaceable, and the same two faults during that wait lose the write too.

**Test.** `TestDiskGoesBackAndAFormerMemberIsEmpty`, `TestDiskGoesBackToAMapThatLacksTheHolder` and `TestAllRebootAndOneDiskIsEmptyWhileAStrangerIsDown` in `internal/verify/sim`,
and the planted bugs `reboot-trusts-its-old-placement` and `reboot-takes-a-new-node-for-removed`.
`test/known/old-disk-and-reused-former-member` shows what is left, and is expected to fail.
