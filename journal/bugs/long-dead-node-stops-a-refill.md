# long-dead-node-stops-a-refill

**State.** Fixed once the refill has begun. 1.3.0 has it.

**Found by** an independent test of ordinary faults in a fleet.

**How it showed.** n4 had died long ago and held nothing, but nobody had removed it. n2 got a new disk, and n3 rebooted while n2 was refilled.
Every shard that was not refilled yet stopped for good, with all three of its nodes up, and waited for n4.

**Cause.** A rebooted replica can't rule out that its disk is old. The lost voter [may have been the only other one to know of a move](old-disk-and-reused-former-member.md), so the replica waited for every node in the map.
That included [nodes that are listed as gone](time-out-excuses-the-holder.md), since the catalog may be as old as the disk.

**Fix.** The replica no longer waits for a gone node if the shard's own log rules such a move out (`mayHaveMovedUnseen` in `shard/inquiry.go`). The argument has three steps.

1. A refill begins with an entry that adds the new disk as a learner. The old disk was lost before that entry, so it had no part in any later change of members.
2. Any later change therefore needed the third voter, which has answered.
3. A new voter gets writes of its own only after two changes. An append carries the commit index, and a replica logs both together, so the third voter would have applied the first change, and its answer would show it.

A lost voter whose refill has not begun still means the old wait. The first form of the fix merely counted such a voter, and an independent review showed that it lost a write on five replicas:
two disks went back to before a move, and the former member was empty. `TestTwoOfFiveGoBackAndAFormerMemberIsEmpty` has that history.

| Option | Result |
|---|---|
| Pass over a node that a peer in no doubt lists as gone | Not built. A peer that was cut off during the move is in no doubt, and takes the old catalog's map like the others. |
| Trust the refill only while no change of members is pending | Built first. On real nodes 57 of 128 shards still stopped, as their owners had logged the learner's promotion just when n3 went down. |
| Trust the refill for any node that is down | It passed 3,000 fresh seeds, 1,500 of them with forks and 1,000 with a dark minority. A node that holds nothing is listed as gone within minutes anyway, so the narrower rule was kept. |

**Cost.** The wait had also, by luck, covered some histories in which all three of a shard's disks were harmed: two put back, and the third lost.
[Two disks that are put back](two-bad-disks-lose-a-write.md) lose writes with or without it.
Step 1 needs the replaced disk to have no part in anything even if it runs again, so [nobody hears it until the refill is called off](replaced-disk-runs-again.md).

**Left.** If the machine reboots before the refill has begun, as when one loss of power destroys a disk, the replica still waits for the dead node.
All that runs is then the same as in the history of [time-out-excuses-the-holder](time-out-excuses-the-holder.md), where that node holds the only copy of a write.
`status` names the node. Removing it ends the wait, so remove a dead node once it has been replaced.

**Test.** `long_dead_test.go` in `internal/verify/sim`, the planted bug `reboot-passes-over-any-gone-node`, and [the check that copies return](../three-copies.md).
