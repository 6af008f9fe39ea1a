# gateway-expires-queued-write

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** A gateway refused a write with 413 for longer than `--keep-outcomes`, and passed all else. When it was mended, the Java, Python and TypeScript outboxes ended the write as `EXPIRED`.
It never applied, though the device had been in touch with the cluster all along.

**Cause.** A gateway's refusal counts as silence, and an outbox looked an id up only after a node had answered a copy. By then no node knew that it had never arrived.

**Fix.** After each 30 s in which its copies get no answer, an outbox tries one look-up. If that allows a new id, by the same rule as after `EXPIRED`, it drops the old one. So the id is never much older than the window.
If the look-up finds the write applied, or finally refused, that is its result. At first that was thrown away, so a write whose answers a gateway lost for as long ended as `EXPIRED`, though it had applied.
Go's outbox sends writes and look-ups on one stream, where a gateway can't tell them apart.

**Cost.** That look-up, which on a silent link puts off `trouble` by up to 10 s, and two commits in each window.

**What is left.** Its own shard still [waits at such a write](oversize-put-wedges-outbox.md).

**Test.** `outbox-write-swallowed` and `outbox-answers-lost` in `clients/conformance`.
