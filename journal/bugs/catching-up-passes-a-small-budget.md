# catching-up-passes-a-small-budget

**State.** Fixed.

**Found by** [an independent test](../runs/large-events.md).

**How it showed.** Three nodes with `--memory 256MiB` shared four cores, and took 30 to 80 MiB a second in events of up to 64 KiB. Each held about 210 MiB.
One was killed, and took up to 494 MiB while it caught up. At the highest rate it stayed behind until the load ended, 75 s later, and `status` blamed its disk.
Commit 11942f21, which has no wide merges, took 471 MiB. With a budget of 700 MiB the peak was 626.

**Cause.** A node takes no more entries once its store buffers three checkpoints, but it looks only between rounds. One round takes and applies all that its peers have sent, which can be 64 MiB whatever the budget.
In one profile the store's buffers had 75 MB and the long log's 80, where a checkpoint is 8 MiB.

**Tried.** With 8 MiB of packets in a round the peak was 344 MiB, so that is not the whole fix.

**Fix.** Both bounds follow from the budget. A 32nd of it may wait as packets (`node/inbox.go`), which at the default is 64 MiB, as before.
A large round takes entries only until two checkpoints are buffered or not yet applied, but at least an eighth of one while fewer than two are buffered (`core/intake.go`). Owners send the rest again, as they do to a congested node.

`bench --event-size 60000 --rate 700` ran for 17 s on three nodes, which shared three cores. One was down for 6 s:

| | Its peak, of 256 MiB | Healthy after |
|---|--:|--:|
| Before | 420 and 311 MiB | 136 and 93 s |
| After | 250 and 288 MiB | 71 and 102 s |

So it can still pass that budget, but now only as much as the two nodes that sent to it. Those had 267 to 301 MiB either way, as [under other heavy loads](../aged-tail.md#what-changed). All figures are the main process's, with the program's own pages.

At first each large round could take that eighth whatever was buffered. A checkpoint begins only at a beat, so a few such rounds in a row passed the three checkpoints: the test found 3.15 in one of its 24 timings.
Small rounds still take entries until three are buffered, so the last of them can pass that by its own size.

**Cost.** A node with two checkpoints buffered takes nothing in a large round, until its next checkpoint begins. A round that receives over an eighth of a checkpoint visits every replica.

**Test.** `TestNodeThatCatchesUpKeepsWithinItsBuffers` in the simulator.
