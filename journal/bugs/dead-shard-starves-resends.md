# dead-shard-starves-resends

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** The library's budget of resends goes to its oldest calls first. Calls to shards that stay down remain the oldest,
and take all of it. So a later write that has been refused once is never sent again, although its own shard serves.
Here three nodes of five go away and one comes back, which mends some shards and not others. A client with the default
settings has 220 writes open to the others, which is under MaxInFlight, and one to a shard that mends.
With READS=1 the 220 are consumers.

**Cause**, by the lines of 1.0.0. client/session/send.go:14-16 gives each token to `unpaid.take()`, which is the lowest call number (containers.go:82; all are added with due 0 at send.go:65). Calls to dead shards keep their old numbers, come back every 4 s, and use all of the 16 tokens a second (retry.go:116). Any younger call that has been refused once is never paid for, nor is any later write to its shard. The comment at retry.go:103 ("the oldest calls find out for the rest") holds only if all calls wait for the same shard.

**Fix.** None has been tried yet.

**Test.** `test/known/dead-shard-starves-resends`, which is expected to fail.
