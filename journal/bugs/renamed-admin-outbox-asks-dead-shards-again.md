# renamed-admin-outbox-asks-dead-shards-again

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [outage-shuffles-sqlite-outbox](outage-shuffles-sqlite-outbox.md), which caused it.

**How it showed.** A Java, Python or TypeScript outbox with an admin's token had one write under its old name, and five for dead shards. It had got past them once, and its next write to a live shard waited 24 to 41 s again.

**Cause.** An admin may look up any name's ids. The outbox took that answer for a stuck shard that was back, and so tried all the others again. Only afterwards did it find that the token may not write under that name.

**Fix.** It proves the token first, so the shard stays stuck, as it does with any other token.

**Cost.** None.

**Test.** The conformance case `outbox-full-queues`, and the transcript `refused-token`.
