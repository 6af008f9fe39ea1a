# all-suspended-then-restarted

**State.** Fixed, but for late expiry after a pause that no clock of the machine counts, where no fix is possible. 1.0.0 has it.

**Found by** an independent test of the core, which checked a record of clients' requests.

**How it showed.** All nodes were suspended together for 45 s, with right wall clocks. A record was then read 38 s after its deadline, and an id applied far past its window.
At the next restart of all, a record with 40 s to live was erased after 7 s, and a retry of that age got `EXPIRED`.

**Cause.** The monotonic clock leaves a suspension out, so it looked like a step of all wall clocks, which cluster time follows only by 1%. The restart then took what was left for an outage.

**Fix.** Nothing ends early any more, as nodes now note [how far the time is behind](start-after-a-tie-expires-ids-early.md). And on Linux a node adds the suspension to its monotonic clock, from `CLOCK_BOOTTIME` (`node/sleeps.go`). It is then only a pause.

**Cost.** While most nodes are down, a suspension of the rest now [stops them as a pause does](long-pause-stops-a-minority.md).

**Left.** A virtual machine's pause may move only its wall clock. For most nodes together, that reads just as if their wall clocks had been stepped, which must erase nothing. So records and ids end late, until the time has caught up or all restart.
Nothing applies twice. A suspension on other systems than Linux is the same.

**Test.** `TestASuspensionCountsOnceAsTime` in `internal/node`. `test/known/all-suspended-then-restarted` shows what is left, and is expected to fail. Its control shows the fix.
