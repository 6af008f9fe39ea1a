# dead-shard-slows-sqlite-outbox

**State.** Fixed.

**Found by** an independent test of the fixes to the Java, Python and TypeScript libraries.

**How it showed.** Writes to 30 keys of a dead shard held up one to a live shard for two minutes.

**Cause.** A key's shard was learnt only from a look-up of that key, which the node held and the library retried.

**Fix.** While a shard is stuck, an outbox first asks `/v1/time?key=`, whose answer now names the key's shard.
`/v1/route` was tried first, and is no quicker than a look-up: only an owner answers it.

**Cost.** A round trip for each key, while a shard is stuck. A new, optional parameter, which nodes of 1.0.0 ignore.

**Test.** The conformance case `outbox-full-queues`, and `TestAnswerNamesTheShard` in `internal/transport/server`.
