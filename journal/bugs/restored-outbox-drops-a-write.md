# restored-outbox-drops-a-write

**State.** Fixed after 1.1.0.

**Found by** an independent test of the latest fixes.

**How it showed.** One copy of a write is garbled, and the device dies after the outbox's own cancel, before the next id. Its file is restored from a backup made before the write had an id. The Java, Python or TypeScript outbox ends the write as `CANCELLED`, though nobody else cancelled. It has not applied, and never will.
If a forced recovery comes after the write, a restored outbox may also give `LOST` where the result was `CANCELLED` or `INVALID`.

**Cause.** The note that the cancel is the outbox's own went with the file, and the cluster's record is the same as for a person's.

**Fix.** An `INVALID` has the checksum of the request that the node read, and counts as silence if that differs. So [an outbox](../outbox-claims.md) never cancels a write that it still wants, and any cancel is a decision.

Writes could have taken even `seq`s, so that an odd one was the outbox's cancel. But a write that had ended as `INVALID` behind a garbling gateway would then apply from its backup, and so twice if someone had entered it again.

**Test.** `outbox-garbled` in `clients/conformance`.
