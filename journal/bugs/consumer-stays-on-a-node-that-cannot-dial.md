# consumer-stays-on-a-node-that-cannot-dial

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** One node of five could open no connections, and kept its old ones. It was ready and took writes. After 75 s, 8 of 40 consumers had 130 of 200 changes, though each had all five addresses.

**Cause.** Queries need new connections, also [through a third node](consumer-stays-behind-a-cut-link.md). The node listed the shards that it lacks as `stuck`. A page is a success, so no consumer left.

**Fix.** If a node finds no way to query a replica of a stuck shard whose heartbeats it hears, it answers `NOT_SERVING` for one second in four.
If it always did, consumers would get nothing when no node can dial, as after a missed step in replacing the authority. This way they go from node to node, and get what each has.

**Cost.** A consumer that has only such a node is refused at times, and always if its request waits for over 3 s.

**Test.** `TestANodeThatCannotDialSendsConsumersAway` in `test/names`.
