# replaced-disk-runs-again

**State.** Fixed. No release has it: it came with the first fix for [long-dead-node-stops-a-refill](long-dead-node-stops-a-refill.md).

**Found by** [an independent review](../runs/changed-tests-and-doubt.md) of that fix, in the simulator.

**How it showed.** A shard is on n1, n2 and n3. The disk of n2 is replaced, and its refill begins. Then all of the following happen.

1. n3 stops, and n2 is started on its old disk again. With n1 it moves the shard from n2 to n4, and n1 and n4 confirm a write.
2. The power fails. The disk of n1 and the catalog are put back to before the move, when the catalog listed n4 as gone.
3. n2 is started on its new disk again, and n4 stays down.

n1 and n3 then served without waiting for n4, and the write was overwritten. Two of the shard's three disks have been harmed, which [the guarantees](../../docs/guarantees.md#what-no-replicated-store-can-survive) exclude.

**Cause.** A rebooted replica passed over a gone node during a refill, as if the replaced disk could have had no part in a move. Nothing made that true.

The three nodes that start can't tell this history from a power cut during the refill, so at first we took the loss for the price of not waiting. But the history can be prevented where it begins, in step 1, where n1 knows of the refill.

**Fix.** No replica passes over a gone node any more: beside a lost voter, it waits for every node, as in 1.3.0. Instead the owner [removes the lost voter](long-dead-node-stops-a-refill.md) as the refill begins, if some node is gone.
The shard then has two voters, and Raft's own rules keep the old disk out of every majority. So either step 1 can't happen, or the three nodes wait for n4.

| Option | Verdict |
|---|---|
| Wait for gone nodes again, and do nothing else | Not taken. In a large fleet some node is always dead, so an ordinary refill and a reboot would stop shards. |
| Let the old disk serve, and only hold changes of members back | Not built. The write of step 1 is then confirmed on the two disks that are about to be harmed, and is lost all the same. |
| Keep the old disk a voter, and do not hear it until the refill is called off in three changes | The first fix, in commit f940f47d9. It had to hear the disk again once n3 was done without, removed or emptied, and a node of 1.3.0 always heard it. Both still lost the write. |
| The same, but only in format 9, and with no way back | Not built. That is a removal in all but name, and recoveries would have had to learn of it. |
| **Remove the lost voter** | Chosen. It needs no rule in the inquiry, and about 70 lines fewer. |

**Cost.** Beside a gone node, the old disk is of no use once its refill has begun. If another voter then dies for good, the shard needs `shard recover`, which finds every confirmed write on the voter that is left.
In a cluster with no gone node, the old disk counts again as soon as it runs, as in 1.3.0.

**Test.** `replaced_disk_test.go` in `internal/verify/sim`. With the first fix, `TestReplacedDiskHelpsNoMoveThatARebootCouldMiss` fails if the third voter is done without or emptied.
