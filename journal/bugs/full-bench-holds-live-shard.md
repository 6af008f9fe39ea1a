# full-bench-holds-live-shard

**State.** Fixed.

**Found by** an independent test of the fixes to the Go outbox.

**How it showed.** Two nodes of five are down, and a Go outbox has writes for 200 dead shards, which is more than its bench has seats. Its link has round trips of 2.2 s.
Each write to a shard that serves has its first look-up ended after 2 s, and then waits for a seat behind the dead shards, which keep theirs for 30 s.

**Cause.** A look-up was ended if the bench was full, and then queued behind all dead shards, whose turns were 30 s.

**Fix.** The outbox's bench is gone. A slow look-up gives up its place and goes on, and [the client](dead-shard-fills-go-client.md) has those to dead shards take turns, an attempt each.

**Cost.** An outbox's client has eight times the outbox's `MaxInFlight` by default, at least 2, and ignores `MaxQueued`: it has one call a shard at most.

**Test.** `TestDeadShardsDoNotFillASmallClient` in `client/outbox`. The outbox has no seats any more.
