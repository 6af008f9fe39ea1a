# paced-median-is-late

**State.** Open.

**Found by** [the drill of three regions](../runs/region-returns.md), which has the figures.

**How it showed.** At 60,000 writes a second on 12 cores, the medians were 6.5 to 8.2 ms over what the routes need. The target is 5.

**Cause.** Nodes [either wait for nothing, or pace both their rounds and their pollers](../light-load.md). The first takes about all the CPU that it is allowed at this rate, and the second adds 4 ms though three quarters of the CPU is idle.

**Fix.** In part. A node of three cores or more now waits for nothing up to 80% of them, and that load is [3 ms over](../runs/regions.md#three-runs-of-each-target). Steps in between saved too little CPU.
It is still open for smaller nodes, and for those whose processors are shared or withheld.

**Test.** `test/known/paced-median-is-late`, which is expected to fail. It judges a wait, so the machine's other work can decide it.
