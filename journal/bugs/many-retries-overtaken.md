# many-retries-overtaken

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** RetryAsync promises that no write is sent while an earlier retry to its shard has no final answer, also after its
context has ended, unless it got ErrQueueFull. But the library keeps only MaxInFlight + MaxQueued (4,352) calls that
were given up, and drops the oldest in silence. A hub restarts with 6,000 saved writes, and loses its link. None gets ErrQueueFull.
Its next new write overtakes the oldest, which applies afterwards.

**Cause**, by the lines of 1.0.0. client/session/lifecycle.go:214-216 forgets the oldest abandoned call once there are too many, and nothing marks its lane. Within one identity the owner would refuse the late one (SUPERSEDED), but between identities only this list keeps the order.

**Fix.** None has been tried yet.

**Test.** `test/known/many-retries-overtaken`, which is expected to fail.
