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

**Seen again** at d3a5b68e, though the stage had its 16 cores. The calm spell's p99 was 162 ms, and a kill then cost 32 s. No answer was wrong.
The same raced drill then ran three times on that commit, beside three runs on 27e18b72. All six had a calm p99 of 5 to 6 ms, a longest wait of about 2 s, and about the same processor time.
So the machine was probably starved by its host, but nothing had recorded that, and the cause is not proved. CI's table now shows the time that the host withheld during each stage.

**On starved cores.** We ran that raced drill on three cores beside two busy loops, once on 1.4.0 and once with [a round's overhead allowed for](../round-overhead.md).
The calm spell's p99 was 135 and 193 ms, which counts as room. A kill cost 1.2 and 0.6 s, but killing all nodes cost 8.7 and 8.2 s, as they took 7 s to be ready.
So admission is not the cause of that margin. A raced start needs far more of the processors than the calm spell shows to be there. The kill of 32 s did not come again.
