# collector-keeps-an-overload-going

**State.** Fixed in part.

**Found by** [runs of the aged load](../aged-heap.md#the-runs) on nodes of 700 MiB.

**How it showed.** Nodes that had carried 110,000 writes a second fell behind for a moment, and then applied 50,000 of 100,000 for five minutes. Each was collected eight times a second, which took half of its processor time.
Draft format 9 had done so from 60,000 a second, and 1.3.0 does from 125,000. No answer was wrong.

**Cause.** An overload adds about 50 MB to the live heap: waiting calls, entries that are not yet applied, and the stacks and buffers of 2,048 reads. That took all the room below the heap's limit.
The collector then slowed the node, so the overload went on.

**Fix.** [Less is live](../aged-heap.md#what-changed), and only 768 reads of heads are under way at once (`core/load.go`).
While the room for garbage is under a quarter of the live heap, the limit is raised by a sixteenth of the budget (`node/collector.go`). That comes out of the tenth that a node otherwise leaves unused.

Three nodes with 2 million parcels shared six crowded cores, and were offered 75,000 writes a second for 25 s. Each figure is of one run:

| `--memory` | Applied a second, before and after | Collections of one node | Its peak, MiB |
|---|---|---|---|
| 520 MiB | 48,000 and 55,000 | 11 and 6 | 458 and 483 |
| 420 MiB | 17,000 and 38,000 | 95 and 48 | 381 and 414 |

**What is left.** [A later run of five minutes](../aged-heap.md#five-minutes) kept up with 100,000 a second, but no overload came before it. So recovery from an overload has not been shown at full size. A node whose live heap outgrows that reserve too will collapse in the same way. It needs a larger `--memory`.

We later tried to show that on a small scale, and could not. Three nodes of one core and `--memory 256MiB` took 14,000 aged writes a second, and the generator was paused for 5 s to make a backlog.
With 1.2 million parcels they had worked it off 10 s later, and each was collected five times in 35 s. With 600,000, on cores that other work shared, they also caught up, but fell behind again for 20 s, while one node was collected four times a second. They came back by themselves.

**Tests.** `TestACrampedHeapHasTheReserveUntilItCanDoWithout` in `node`, and `TestLoansForAllTracksMakeNoCopyOfTheTapes` in `longlog`. Only `bench/aged` shows the collapse itself.
