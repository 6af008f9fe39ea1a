# later-write-passes-a-queued-one

**State.** Fixed. No release had it.

**Found by** the author of the outbox's state machine. An independent test wrote the script.

**How it shows.** A queued or asynchronous write ends as `NOT_APPLIED`, with the cause `SUPERSEDED` or `NEVER_ARRIVED`, and a later write to its shard applies. The answer is true, but the outbox gives the write up.

**Cause.** A batch has several ids for one shard, and each waits only for the one before it. That chain breaks in three ways:

- A person cancels an id in the middle before the earlier ones arrive. The cancel shuts those out, and lets the later ones go.
- A batch is delayed for longer than the grace, and arrives when one id has expired and the next has not. The owner does not wait for an expired id.
- A restored shard's fence falls between two ids.

To give the passed write a new id would apply it after the later one, which breaks the order.

**What was weighed.** An owner could go on waiting for an expired id that is within half the grace of its successor, which then expires too. That mends only the second way, and changes what `after` means for every client.
An outbox could send a passed write again if no later one has its key. That gives up the order within a shard, and leaves the case of one key. Neither was tried.

**Fix.** An outbox's writes are [strict](../outbox-gaps.md#a-chain-must-break-whole), so the owner refuses all that follow a failed one.

**Test.** `TestAChainOfStrictWritesHasNoGap` in `engine/owner`, the conformance case `outbox-cancelled-in-the-middle`, and the transcript `late-copy`.
