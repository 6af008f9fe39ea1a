# dead-shard-holds-up-calls

**State.** Fixed, at the second try.

**Found by** an independent test of the clients.

**How it showed.** In Java, Python and TypeScript, a direct write to a shard that has no majority holds up its client's later writes until its deadline, whatever their shards. Reads and outboxes go on.

**Cause.** A client has one write in flight, and promises that its writes apply in the order of the calls, across shards too.

**Tried.** The first write may still apply, so a later one that went ahead could come before it. Order by shard, as in Go and in the outbox, would be a weaker promise.
So the stuck call was made to end early, as unknown or not sent, if short look-ups showed that its shard was silent and that a call behind it could go. For a minute after that, each call looked first.
That let [a later write shut an earlier one out](retry-passes-one-that-gave-way.md), and [refused writes on a sound cluster](wary-client-refuses-live-shards.md).
It also ended calls that had no deadline, where unknown is promised only for a time-out or a refusal.

**Fix.** No call ends to make way, and nothing is guessed from a delay. Once a node answers a call with `stuck`, calls to other shards pass it, and those that wait behind it for its shard. They still go one at a time.
So do they pass a call that has waited a second for asynchronous writes, while those are in trouble.

**Cost.** The order of plain writes across shards no longer holds past a stuck one. Both can't be had: the stuck write may be in a minority's log, from which no client can take it, and apply when the shard returns.
A program that needs one write before another of a different shard must wait for the first one's outcome. Calls to live shards still wait about 4 s, until a node calls the shard stuck.

**Test.** The conformance cases `calls-to-a-dead-shard` and `mixed-calls-to-a-dead-shard`. The first used to require that the three libraries' other calls wait, and now holds them to what it required of Go. `plain-order-across-shards` has the order while no shard is stuck.
