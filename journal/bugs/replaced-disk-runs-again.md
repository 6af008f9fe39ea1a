# replaced-disk-runs-again

**State.** Open. Version 1.3.0 does not have it: it is the cost of the fix for [long-dead-node-stops-a-refill](long-dead-node-stops-a-refill.md).

**Found by** [an independent review](../runs/changed-tests-and-doubt.md) of that fix, in the simulator.

**How it shows.** A shard is on n1, n2 and n3. The disk of n2 is replaced, and its refill begins. Then all of the following happen.

1. n3 stops, and n2 is started on its old disk again. With n1 it moves the shard from n2 to n4, and n1 and n4 confirm a write.
2. The power fails. The disk of n1 and the catalog are put back to before the move, when the catalog listed n4 as gone.
3. n2 is started on its new disk again, and n4 stays down.

n1 and n3 then serve without waiting for n4, and the write is overwritten. Two of the shard's three disks have been harmed, which [the guarantees](../../docs/guarantees.md#what-no-replicated-store-can-survive) exclude.

**The two histories.** In the harmless one, step 1 never happens: the power fails during the refill, and n4 has been dead for months. The three nodes that start have the same disks in both histories,
because every trace of the move is on n4, on the old disk of n2, or on the part of n1's disk that was lost. So they must either wait for n4 in both, as 1.3.0 does, or serve in both.
The harmless history is an ordinary fault, and the wait stopped its shards until a person acted. The harmful one needs three mistakes with disks. We chose to serve.

**Test.** `test/known/replaced-disk-runs-again` is expected to fail.
