# token-ends-mid-queue-loses-write

**State.** Fixed for a token that expires. One that is revoked is [revoked-token-expires-queued-write](revoked-token-expires-queued-write.md).

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** A token expired while an outbox was emptying its queue, and the next came more than `--keep-outcomes` later. One write ended as `EXPIRED`, which is honest, and never applied. 7 of 16 outboxes, in all four languages.

**Cause.** The look-up before an id shows only that the token was good a round trip and a commit ago. A busy outbox is in that gap for half of its time.

**Fix.** The outbox reads `exp` in its token, and gives no id from 5 s before it (a quarter of the token's life, if that is less) until 1 s after, by cluster time. Then the look-up is refused, and the write waits without an id.
That only delays, so a token that can't be read, or a wrong time, costs no more than before. A write that takes over 5 s to reach its shard can still be caught, as one in flight.

**Cost.** An outbox pauses for up to 6 s when its token expires.

**Test.** `outbox-token-ends` in `clients/conformance`.
