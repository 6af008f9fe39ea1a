# replaced-disk-runs-again

**State.** Fixed, but for the cases under Left. Version 1.3.0 does not have it: it came with the fix for [long-dead-node-stops-a-refill](long-dead-node-stops-a-refill.md).

**Found by** [an independent review](../runs/changed-tests-and-doubt.md) of that fix, in the simulator.

**How it showed.** A shard is on n1, n2 and n3. The disk of n2 is replaced, and its refill begins. Then all of the following happen.

1. n3 stops, and n2 is started on its old disk again. With n1 it moves the shard from n2 to n4, and n1 and n4 confirm a write.
2. The power fails. The disk of n1 and the catalog are put back to before the move, when the catalog listed n4 as gone.
3. n2 is started on its new disk again, and n4 stays down.

n1 and n3 then served without waiting for n4, and the write was overwritten. Two of the shard's three disks have been harmed, which [the guarantees](../../docs/guarantees.md#what-no-replicated-store-can-survive) exclude.

**Cause.** A rebooted replica passes over a gone node during a refill, because the replaced disk can have had no part in a move. Nothing made that true.

The three nodes that start can't tell this history from a power cut during the refill, so at first we took the loss for the price of not waiting. But the history can be prevented where it begins, in step 1, where n1 knows of the refill.

**Fix.** A voter whose node has a later member is *replaced*, and no replica that has applied that member hears it (`shard/replaced.go`). In step 1, n1 and the old disk therefore confirm no write and make no move.

If the old disk runs again while the other voters are up, the owner calls the refill off, and the old replica counts again without a snapshot. That takes three changes of members (`dropLearner` in `membership/plan.go`).
One change would not do. The third voter could log it and stop, and would then still tell of the refill after the old disk had helped with a move. The planted bug `refill-is-called-off-in-one-change` shows that loss.
The changes are of kinds that 1.3.0 applies, so the fix works in format 8.

| Option | Verdict |
|---|---|
| Wait for gone nodes again, as 1.3.0 does | Not taken. In a large fleet some node is always dead, so an ordinary refill and a reboot would stop shards. |
| Let the old disk serve, and only hold changes of members back | Not built. The write of step 1 is then confirmed on the two disks that are about to be harmed, and is lost all the same. |
| Call the refill off by taking the learner's disk away | Built first. It saves one change, but a member's disk must never change, and the simulator checks that. |
| **Do not hear the old disk** | Chosen. |

**Cost.** If another voter dies during a refill, to put the old disk back no longer revives the shard by itself. `status` names the dead node, and the old disk counts again once that node is done without, removed or emptied.
1.3.0 needs `do-without` there too, unless the old disk's machine has run on and has had no other disk as that node.

**Left.** The old history still loses its write if n3 is given up in one of those ways and later starts on its old disk, so that all three of the shard's nodes have gone back or been swapped.
It also does if n1 runs 1.3.0 during the move, and this version after its disk is put back. Once all nodes are upgraded, the second case is gone.

**Test.** `replaced_disk_test.go` in `internal/verify/sim`, and the planted bugs `replaced-disk-is-heard` and `refill-is-called-off-in-one-change`.
