# revoked-token-expires-queued-write

**State.** Open.

**Found by** an independent test of the clients, as part of [token-ends-mid-queue-loses-write](token-ends-mid-queue-loses-write.md).

**How it showed.** A token is revoked, or its key retired, while an outbox is emptying its queue, and the next comes more than `--keep-outcomes` later. A write that had just got its id ends as `EXPIRED`, which is honest, and never applies.

**Cause.** A revocation can't be foreseen, so it may fall between a write's look-up and its first copy.

**What was weighed.** To drop an id that this process made, if each copy that it sent got a node's 401. That can double a write. A gateway sends a copy to one node, where it applies, loses the answer,
and sends it to another, which has heard of the revocation by then. The device sees one copy and one 401, just as if nothing had applied. When the next token comes, no record is left to tell the two apart.
A fix would have to let a revoked token look up its own ids.

**Test.** `test/known/revoked-token-expires-queued-write`.
