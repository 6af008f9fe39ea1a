# two-dead-shards-close-the-spare-queue

**State.** Fixed. It was shown in Python, and Java and TypeScript had the same rule.

**Found by** an independent test of the libraries.

**How it showed.** A hub had 10,000 asynchronous writes waiting for four stuck shards. A write to a sound shard still waited for room after 15 s. With one stuck shard it applied. Dead nodes nearly always stop several shards.

**Cause.** The second pool of places was offered only if one shard had over half of the 16 oldest writes.

**Fix.** It is also offered if over half of those wait for shards that the machine has found stuck, slow or late, and the new write changes none of those.
The machine names no shard while its greetings fail, so a client that is only offline still queues what is promised and no more.

**Cost.** Each step of the batcher looks at its lanes once more, or in TypeScript each write that meets a full queue does.

**What is left.** A call chooses its pool when it is made. One that comes before the shards have been found slow waits for the first pool.

**Test.** The case `async-stuck-shards-fill-the-queue` in `clients/conformance`.
