# drill-loses-its-room

**State.** Fixed in CI's layout. The test is unchanged, and still fails if it is starved midway.

**Found by** `TestShortDrill/secure` under the race detector, once, in CI.

**How it showed.** After all nodes were killed they took 6 s to start, not 2, and writes waited 12.9 s. That run's stages took 1.7 times their usual CPU.

**Cause.** Ten seconds are promised only where there is room, and a drill looks for room once, before its faults. Under the detector its load takes much of four cores, and a start takes seconds of them.
If the processors are taken away after that look, the waits are judged all the same.
On five cores that other tests of real nodes filled, three raced runs of three failed so, with longest waits of 11 to 18 s. In none was an answer wrong.

**Fix.** `waits` and `race-waits` run before all other stages, on 16 cores each. They had shared four, beside ten other lanes on the same disk and host.

To look for room again after a long wait would also excuse a cluster that its faults have left slow. So we did not.

**Cost.** CI takes about three minutes longer.

**Test.** `TestShortDrill`.
