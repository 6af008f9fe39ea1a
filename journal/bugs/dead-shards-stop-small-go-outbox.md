# dead-shards-stop-small-go-outbox

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A Go outbox whose client had `MaxInFlight` 8 had writes for 12 dead shards. Those to live ones waited 90 s, and still 16 to 24 s after [dead-shard-fills-go-client](dead-shard-fills-go-client.md).

**Cause.** A look-up holds one of the client's places until a node has kept it for 4 s. The outbox's 16 places filled the client's 8, and the live shards' look-ups queued behind them.

**Fix.** The client always has eight places for each of the outbox's, as it had by default. A small `Client.MaxInFlight` lowers the outbox's own, so it still bounds the writes.

**Cost.** Such an outbox may have eight times as many look-ups open as its client's setting says. A dead shard still keeps one of the outbox's places for 2 s, so with very few places many dead shards add up.

**Test.** `TestDeadShardsDoNotFillASmallClient` in `client/outbox`.
