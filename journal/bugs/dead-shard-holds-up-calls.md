# dead-shard-holds-up-calls

**State.** Open. A fix was undone.

**Found by** an independent test of the clients.

**How it showed.** In Java, Python and TypeScript, a direct write to a shard that has no majority holds up its client's later writes until its deadline, whatever their shards. Reads and outboxes go on.

**Cause.** A client has one write in flight, and promises that its writes apply in the order of the calls, across shards too.

**Tried.** The first write may still apply, so a later one that went ahead could come before it. Order by shard, as in Go and in the outbox, would be a weaker promise.
So the stuck call was made to end early, as unknown or not sent, if short look-ups showed that its shard was silent and that a call behind it could go. For a minute after that, each call looked first.
That let [a later write shut an earlier one out](retry-passes-one-that-gave-way.md), and [refused writes on a sound cluster](wary-client-refuses-live-shards.md).
It also ended calls that had no deadline, where unknown is promised only for a time-out or a refusal.

**Meanwhile,** give calls deadlines, or use asynchronous writes or the outbox, which keep order by shard, or a client for each stream of writes that needs an order.

**Test.** `test/known/dead-shard-holds-up-calls`, which is expected to fail. The conformance case `calls-to-a-dead-shard` requires that Go's other calls go on.
