# Checking that a cluster regains its copies

**The problem.** An independent test found several ways in which a cluster stayed short of a copy, or stopped, after ordinary faults had ended.
Most needed a machine that never came back. Neither the simulator nor the drills could have found those.

- When the simulator's faults stop, it starts every machine, and then demands that each shard is on its placement. A machine that it destroys is removed from the map at once. So no run had a dead node that stayed listed.
- A drill waited until every running node was ready. That is also true while a shard's third copy is on a dead node. No drill rebooted a node either.

## In the simulator

Half of the ordinary and expiring seeds now have a last part (`sim/repair.go`). One machine dies and stays listed. The simulator does only what the balancer would do, while other nodes restart or are cut off.
Then one node gets an empty disk, and another reboots during the refill. After each step every shard must have all its voters, each running on its own disk, in no doubt and caught up.
The check reads the ledgers and the disks, and takes no owner's word.

The new part comes after all the old ones, so no seed draws its earlier faults differently. Without the fix of [long-dead-node-stops-a-refill](bugs/long-dead-node-stops-a-refill.md), it fails within the first 60 seeds.

## In drills

Every drill now ends by waiting until each shard has three sound copies on nodes that still run (`drill/copies.go`). It fails after two minutes without progress.
The fault `fleet` has three spells of overlapping faults with no operator, and makes the same check after each:

    waybill drill --faults fleet --nodes 5 --duration 10m

## What is not checked

Neither has a reboot while a dead node still holds replicas, or just before a refill begins beside a dead node. [The known issues](../docs/known-issues.md) list both waits.
The simulator's seeds with a minority away cover the first in format 9.

## Runs

The new part ran in 101 of 600 fresh ordinary seeds, and all 600 passed. A drill of four minutes on five nodes made the fault `fleet` three times, and kept every promise.
Its shards had three copies 20 to 22 s after a spell with a death, and within 3 s after the other spells.
