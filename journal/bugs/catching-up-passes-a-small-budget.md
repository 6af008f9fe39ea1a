# catching-up-passes-a-small-budget

**State.** Open. Nothing is lost.

**Found by** [an independent test](../runs/large-events.md).

**How it showed.** Three nodes with `--memory 256MiB` shared four cores, and took 30 to 80 MiB a second in events of up to 64 KiB. Each held about 210 MiB.
One was killed, and took up to 494 MiB while it caught up. At the highest rate it stayed behind until the load ended, 75 s later, and `status` blamed its disk.
Commit 11942f21, which has no wide merges, took 471 MiB. With a budget of 700 MiB the peak was 626.

**Cause.** A node takes no more entries once its store buffers three checkpoints, but it looks only between rounds. One round takes and applies all that its peers have sent, which can be 64 MiB whatever the budget.
In one profile the store's buffers had 75 MB and the long log's 80, where a checkpoint is 8 MiB.

**Tried.** With 8 MiB of packets in a round the peak was 344 MiB, so that is not the whole fix.

**Way out.** Give nodes that take many large events the default budget, or leave their machines room beyond it.

**Test.** `test/known/catching-up-passes-a-small-budget`, which is expected to fail. It shows the buffers, in the simulator.
