# returned-node-makes-no-majority

**State.** Open, by design. Nothing is lost.

**Found by** reasoning about [sidelining](../sidelining.md), whose price it is.

**How it shows.** n3 is away for over a minute. n2 goes down, and n3 returns. Their shards have no owner until n2 is back, or an operator does without it.

**Cause.** Only the voters that sidelined n3 can reinstate it. If n1 and n3 could commit without n2, a reboot of n1 would have to wait for n3 again. One of the two waits must stay, and this one is rarer.

**Test.** `test/known/returned-node-makes-no-majority`, which is expected to fail. `TestOperatorLetsASidelinedVoterStandInOnce` in `internal/verify/sim` has the way out.
