# dead-feeds-stop-live-reads

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [many-reads-stall-typescript-client](many-reads-stall-typescript-client.md), which caused it.

**How it showed.** A client with over 16 feeds, many of them on shards without a majority, could read nothing else.

**Cause.** Each poll of a dead shard kept one of the six places for reads for 4 s, and queued again at once.

**Fix.** Feeds take no such place. That [let them take all connections](dead-feeds-starve-writes.md), so they now have places of their own.

**Cost.** Many reads of dead shards can still delay a client's other reads, until their deadlines.

**Test.** The conformance case `dead-feeds`.
