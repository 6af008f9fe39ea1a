# slow-lease

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix for a lease that shrank between bursts](lease-shrinks-between-bursts.md).

**How it showed.** Round trips between nodes grew to 70 ms, and for three seconds to 0.8 s. A node paused six seconds later, and writes waited 3.5 to 3.7 s, where 2 are promised.

**Cause.** The lease shortened only slowly while links were 50 ms late, but the promise allows them 100.

**Fix.** It does so only while they are over 100 ms late (`liveness/pace.go`). None of 36 seeds with thin links changed an owner, before or after.

**Cost.** None was seen in those seeds.

**Test.** `TestAPauseIsFoundQuicklyAfterABurstOnALinkWithinThePromise` in `liveness`.
