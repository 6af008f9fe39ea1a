# many-retries-overtaken

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** RetryAsync promises that no write is sent while an earlier retry to its shard has no final answer, also after its
context has ended, unless it got ErrQueueFull. But the library keeps only MaxInFlight + MaxQueued (4,352) calls that
were given up, and drops the oldest in silence. A hub restarts with 6,000 saved writes, and loses its link. None gets ErrQueueFull.
Its next new write overtakes the oldest, which applies afterwards.

**Cause.** The oldest call that was given up was forgotten once there were too many. Between identities, only that list keeps the order.

**Fix.** Only writes of the present identity are forgotten, as any later one shuts them out.

**Cost.** Memory for each saved write that was retried and given up, until it is settled.

**Test.** `TestNoNumberOfRetriesThatWereGivenUpLetsANewWriteOvertakeOne` in `client`.
