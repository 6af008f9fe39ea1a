# returned-node-makes-no-majority

**State.** Fixed. Nothing was lost.

**Found by** reasoning about [sidelining](../sidelining.md), whose price it was.

**How it shows.** n3 is away for over a minute. n2 goes down, and n3 returns. Their shards have no owner until n2 is back, or an operator does without it.

**Cause.** Only the voters that sidelined n3 can reinstate it. If n1 and n3 could commit without n2, a reboot of n1 would have to wait for n3 again. One of the two waits must stay.

**Fix.** [We keep the other wait](../no-sidelining.md), as only that one loses no write. A voter counts as soon as it is back.

**Test.** `TestVoterThatReturnsMakesAMajority` in `internal/verify/sim`.
