# simulator-gives-a-recovery-no-calm

**State.** Fixed. It was a bug of the test.

**Found by** the simulator, in seed 9000000000000101113.

**How it showed.** A forced recovery of three shards was said not to end, while it was still making progress.

**Cause.** A wait lets losses and delays go on for 15 s, and then allows 45 s without them. It stops them between two looks at its condition. Here the first look ran the whole recovery, which took 62 s amid them. So the time was up before they had ever stopped.

**Fix.** The 45 s count from when they do stop (`awaitThat` in `sim/disaster.go`). No seed that passed plays otherwise.

**Test.** That seed.
