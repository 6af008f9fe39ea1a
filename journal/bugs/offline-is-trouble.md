# offline-is-trouble

**State.** Fixed.

**Found by** an independent test of the first fix of [dead-shards-stop-go-outbox](dead-shards-stop-go-outbox.md). No release had it.

**How it showed.** A Go outbox that went out of range gave "outcome unknown" as its trouble, of a write that was never sent. [Two](outbox-rests-after-an-outage.md) [others](live-shard-queues-with-dead-ones.md) have the same cause.

**Cause.** A look-up that took 2 s was ended, and treated as a failure: reported, paused after, and queued behind the other such shards.

**Fix.** It now goes on, and only gives up its place.

**Cost.** None.

**Test.** `TestSilenceIsNoTrouble` in `client/outbox`.
