# real-disks-wait-for-each-other

**State.** Open. Nothing is lost unless an operator accepts a loss.

**Found by** [the simulator's seeds with forks](../keepers-during-a-repair.md#seeds-after-the-later-fixes), in one of 1,160, 6005000000033002024.

**How it shows.** A whole cluster is copied, and a disk from the copy later meets the real nodes. Shard 1 then has no owner 45 s after the faults have ended.
The real nodes n1 and n3 both run, and each says that its replica waits for the other. The seed's verdict names shard 0, which has not gone back to its preferred owner either.

**Cause.** We have only read the story. Both real disks take themselves for behind the copy's, and a majority that is behind waits for an operator.
The simulated operator does not let two such disks do without each other. We did not check whether [the longer memory of runs](old-disk-forks-from-a-fellow.md) that gave their word brought this about.

**Tried.** No fix.

**Way out.** Run [`waybill detach`](../../docs/repair/copies.md#rehearse-a-repair) on every copy, so that its disks cannot meet the real nodes.

**Test.** `test/known/real-disks-wait-for-each-other` plays the seed. A change that only gives the seed another history is no fix.
