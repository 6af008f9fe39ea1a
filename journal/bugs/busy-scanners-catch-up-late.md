# busy-scanners-catch-up-late

**State.** Open.

**Found by** [the drill of three regions](../runs/region-returns.md), which has the figures.

**How it showed.** A write of the returning region waited 1.05 s, over 15 s after the return. The target is 0.5 s.

**Cause.** Its scanner was still sending its backlog, four requests at a time. [Paced nodes](paced-median-is-late.md) make each of those later, and the region's shards take 14 s to come home.

**Fix.** None yet. The wait was 3.6 s while [scanners stayed abroad](../going-home.md).
With less pacing, [four runs](../runs/regions.md#three-runs-of-each-target) had 0.14, 1.83, 0.77 and 1.09 s. In the first the scanners had caught up after 13 s. We did not trace the others, so they may have another cause.
After a loss of power they needed 22 s. We then found [two more reasons](../going-home.md) why one scanner in eight stayed abroad, and mended them. [Three runs of the cut](../runs/speed-1.2.md#regions) then had 0.36, 0.68 and 0.39 s.
A returning node's caches are still not warmed before its shards move.

**Test.** `test/known/busy-scanners-catch-up-late`, which is expected to fail. It judges a wait, so the machine's other work can decide it.
