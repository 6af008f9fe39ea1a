# paced-median-is-late

**State.** Open.

**Found by** [the drill of three regions](../runs/region-returns.md), which has the figures.

**How it showed.** At 60,000 writes a second on 12 cores, the medians were 6.5 to 8.2 ms over what the routes need. The target is 5.

**Cause.** Nodes [either wait for nothing, or pace both their rounds and their pollers](../light-load.md). The first takes about all the CPU that it is allowed at this rate, and the second adds 4 ms though three quarters of the CPU is idle.

**Fix.** None yet. A step in between is needed. Shorter rounds and prompt pollers each won back over 2 ms, and were not tried together.

**Test.** `test/known/paced-median-is-late`, which is expected to fail. It judges a wait, so the machine's other work can decide it.
