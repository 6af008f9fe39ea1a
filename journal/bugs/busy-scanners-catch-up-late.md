# busy-scanners-catch-up-late

**State.** Open.

**Found by** [the drill of three regions](../runs/region-returns.md), which has the figures.

**How it showed.** A write of the returning region waited 1.05 s, over 15 s after the return. The target is 0.5 s.

**Cause.** Its scanner was still sending its backlog, four requests at a time. [Paced nodes](paced-median-is-late.md) make each of those later, and the region's shards take 14 s to come home.

**Fix.** None yet. The wait was 3.6 s while [scanners stayed abroad](../going-home.md).

**Test.** `test/known/busy-scanners-catch-up-late`, which is expected to fail. It judges a wait, so the machine's other work can decide it.
