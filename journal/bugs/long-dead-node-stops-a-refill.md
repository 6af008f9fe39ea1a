# long-dead-node-stops-a-refill

**State.** Fixed once the refill has begun. 1.3.0 has it.

**Found by** an independent test of ordinary faults in a fleet.

**How it showed.** n4 had died long ago and held nothing, but nobody had removed it. n2 got a new disk, and n3 rebooted while n2 was refilled.
Every shard that was not refilled yet stopped for good, with all three of its nodes up, and waited for n4.

**Cause.** A rebooted replica can't rule out that its disk is old. The lost voter [may have been the only other one to know of a move](old-disk-and-reused-former-member.md), so the replica waited for every node in the map.
That included [nodes that are listed as gone](time-out-excuses-the-holder.md), since the catalog may be as old as the disk.

**Fix.** While the map lists a gone node, a refill begins with the removal of the lost voter (`leavesEarly` in `membership/plan.go`). A rebooted replica then has no lost voter, and asks only the others.
Only one voter of an odd number leaves early, so a majority takes the same disks as before: two of two, or three of four. Nodes of 1.3.0 apply that change, so the fix works in format 8.

The first fix kept the voter, and had the replica pass over gone nodes once the shard's log showed a refill. That [lost a write if the old disk ran again](replaced-disk-runs-again.md).
An earlier form of it lost one on five replicas too, and `TestTwoOfFiveGoBackAndAFormerMemberIsEmpty` has that history. The options below are of that first fix.

| Option | Result |
|---|---|
| Pass over a node that a peer in no doubt lists as gone | Not built. A peer that was cut off during the move is in no doubt, and takes the old catalog's map like the others. |
| Trust the refill only while no change of members is pending | Built first. On real nodes 57 of 128 shards still stopped, as their owners had logged the learner's promotion just when n3 went down. |
| Trust the refill for any node that is down | It passed 3,000 fresh seeds, 1,500 of them with forks and 1,000 with a dark minority. A node that holds nothing is listed as gone within minutes anyway, so the narrower rule was kept. |

**Cost.** The replaced disk [can never count again](replaced-disk-runs-again.md), and `shard list` shows two replicas during such a refill.

**Checked.** We forced the early removal in every refill, and ran 2,100 fresh seeds: 1,200 plain, and 300 each with forks, with disasters and with a minority away. None failed.
On real nodes, an owner of this version removed voters beside followers of 1.3.0, which then took over and finished the refills.

**Left,** where no [statement stands in for the lost voter](refill-waits-for-an-unrelated-node.md). If the machine reboots before the refill has begun, as when one loss of power destroys a disk, the replica still waits for the dead node.
All that runs is then the same as in the history of [time-out-excuses-the-holder](time-out-excuses-the-holder.md), where that node holds the only copy of a write.
So does a replica of a shard that has lost two of five, or, before format 10, that has an even number of voters.
In format 10 [a promise not to move to the gone node](early-removal-spoils-the-old-disk.md) takes the place of the early removal.

That promise could be made as soon as a node is gone, and would then end this wait too. But one of three things must give. Take a shard on A, B and C, with G gone.

1. The power fails, and destroys B's disk. A, C and a new disk start.
2. C dies at that moment, G returns, and A and B rebuild C's replica there. A and G confirm a write. Then G stops, A is put back, B's disk is lost, and the same three start.

The three disks are the same in both. So either they wait in the first, or the write is lost in the second, or G may not take C's place in it. The last would leave a shard short of a replica after one ordinary death, so the wait stays.
Removing gone nodes unasked chooses the loss, and makes each machine that was off for long join anew.
`status` names the node. Removing it ends the wait, so remove a dead node once it has been replaced.

**Test.** `long_dead_test.go` in `internal/verify/sim`, the planted bug `reboot-passes-over-any-gone-node`, and [the check that copies return](../three-copies.md).
`test/known/long-dead-node-stops-a-refill` plays the first history, and is expected to fail.
