# dead-shard-holds-up-calls

**State.** Open.

**Found by** an independent test of the clients.

**How it showed.** In Java, Python and TypeScript, a direct write to a shard that has no majority holds up its client's later writes until its deadline, whatever their shards. Reads and outboxes go on.

**Cause.** A client has one write in flight, and promises that its writes apply in the order of the calls, across shards too.

**Fix.** None that keeps that promise: the first write may still apply, so a later one that went ahead would come before it. Order by shard, as in Go and in the outbox, would be a weaker promise. Give calls deadlines, or use the outbox.

**Test.** The conformance case `dead-shard-holds-no-call`, which those three are expected to fail.
