# sweep-misses-limits

**State.** Open.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** 485 of 2,025 seeds missed some limit on waits or goodput, 50 of them with room. None gave a wrong answer. [The simulator's page](../../docs/contributors/simulator.md#what-is-missed) has each kind.

**Cause.** Several.

**Fix.** None has been tried since 1.0.0. [The journal on load](../load.md#what-is-still-missed) has what was tried before.

**Test.** `test/known/sweep-misses-limits`, which is expected to fail.
