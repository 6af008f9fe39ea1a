# dead-shard-fills-go-client

**State.** Fixed.

**Found by** reading the fix of [dead-shard-starves-resends](dead-shard-starves-resends.md).

**How it showed.** A Go client with `MaxInFlight` calls open to a shard that has no majority sends nothing to any other, until those calls end.

**Cause.** A call keeps its place until it has a final answer, or its deadline comes. All shards share the places.

**Fix.** Once a node has kept a call and said `NO_OWNER`, that call and all writes of its lane hold a place only while they are out (`client/session/sideline.go`).
They take turns at seven eighths of the places, or at half while other calls queue. A lane whose shard answers goes ahead of them. A client with one place is left as it was, as its program may count on the order of all its calls.

**Cost.** The first calls to a dead shard still hold their places for one attempt of 4 s. At first [every read did](dead-reads-starve-go-writes.md). Calls to dead shards count towards `MaxQueued`, so without deadlines they can fill the queue, and new calls then get `ErrQueueFull`.
In an outage of all owners, queued writes to other shards are tried too, so more of them end as unknown at their deadlines, and fewer as not sent.

**Test.** `TestCallsToDeadShardsLeavePlacesForOthers` and `TestWritesKeepTheirOrderWhileShardsComeAndGo` in `client`.
