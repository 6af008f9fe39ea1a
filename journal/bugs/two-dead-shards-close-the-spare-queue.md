# two-dead-shards-close-the-spare-queue

**State.** Open. It was shown in Python, and Java and TypeScript have the same rule.

**Found by** an independent test of the libraries.

**How it shows.** A hub has 10,000 asynchronous writes waiting for four stuck shards. A write to a sound shard still waits for room after 15 s. With one stuck shard it applies. Dead nodes nearly always stop several shards.

**Cause.** The second pool of places is offered only if one shard has over half of the 16 oldest writes.

**A fix to try.** Let a write pass if none of its shards is stuck or has an old write waiting. That needs a count and an age for each shard. Nothing was tried.
To call every shard of the oldest writes slow is not enough: a client that is only offline or busy would then queue twice what is promised.

**Test.** `test/known/two-dead-shards-close-the-spare-queue`.
