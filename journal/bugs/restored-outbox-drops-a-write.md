# restored-outbox-drops-a-write

**State.** Open.

**Found by** an independent test of the latest fixes.

**How it showed.** One copy of a write is garbled, and the device dies after the outbox's own cancel, before the next id. Its file is restored from a backup made before the write had an id. The Java, Python or TypeScript outbox ends the write as `CANCELLED`, though nobody else cancelled. It has not applied, and never will.
If a forced recovery comes after the write, a restored outbox may also give `LOST` where the result was `CANCELLED` or `INVALID`.

**Cause.** The note that the cancel is the outbox's own went with the file, and the cluster's record is the same as for a person's.

**What was tried.** Nothing. Writes could take even `seq`s, so that an odd one is the outbox's. But a write that had ended as `INVALID` behind a garbling gateway would then apply from its backup, and so twice if someone had entered it again.

**Test.** `test/known/restored-outbox-drops-a-write`, which is expected to fail.
