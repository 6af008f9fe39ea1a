# outbox-rests-after-an-outage

**State.** Fixed.

**Found by** an independent test of the first fix of [dead-shards-stop-go-outbox](dead-shards-stop-go-outbox.md). No release had it.

**How it showed.** After a long outage of their shard, a Go outbox's writes waited 20 s more.

**Cause.** A look-up that took 2 s was ended, and treated as a failure: reported, paused after, and queued behind the other such shards.

**Fix.** It now goes on, and only gives up its place.

**Cost.** None.

**Test.** `TestSilenceIsNoTrouble` in `client/outbox`.
