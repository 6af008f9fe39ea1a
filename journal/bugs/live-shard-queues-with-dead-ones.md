# live-shard-queues-with-dead-ones

**State.** Fixed.

**Found by** an independent test of the first fix of [dead-shards-stop-go-outbox](dead-shards-stop-go-outbox.md). No release had it.

**How it showed.** On a link with round trips of over 2 s, beside 12 dead shards, six writes to one that served took 200 s.

**Cause.** A look-up that took 2 s was ended, and treated as a failure: reported, paused after, and queued behind the other such shards.

**Fix.** It now goes on, and only gives up its place.

**Cost.** None.

**Test.** `TestDeadShardsHoldUpNoOthers` in `client/outbox`.
