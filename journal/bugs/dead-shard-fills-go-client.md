# dead-shard-fills-go-client

**State.** Open.

**Found by** reading the fix of [dead-shard-starves-resends](dead-shard-starves-resends.md).

**How it showed.** A Go client with `MaxInFlight` calls open to a shard that has no majority sends nothing to any other, until those calls end.

**Cause.** A call keeps its place until it has a final answer, or its deadline comes. All shards share the places.

**Fix.** None has been tried. Calls that a node has kept in vain could wait among the queued, and take turns at half of the places, as [the outbox's do](dead-shards-stop-go-outbox.md).
That changes how a client comes back from an outage, so it needs the sweep of load.

**Test.** `test/known/dead-shard-fills-go-client`, which is expected to fail.
