# cancelled-write-ends-as-invalid

**State.** Fixed after 1.1.0.

**Found by** an independent test of the latest fixes. [An earlier fix](restored-outbox-says-cancelled-for-invalid.md) caused it.

**How it showed.** A person cancels a sound write, and a gateway garbles both of its copies. The Java, Python or TypeScript outbox ends it as `INVALID`, and not as `CANCELLED`. Either way it has not applied, and gets no new id.

**Cause.** A second refusal is taken to show that the write is at fault, also if the id is `CANCELLED`. In a restored file that cancel may be the outbox's own.

**Fix.** The refusal of a garbled copy [counts as silence](restored-outbox-drops-a-write.md). After two silences the outbox looks the id up, and hears `CANCELLED`.

**Test.** `outbox-cancelled-by-a-person` in `clients/conformance`. The script of 1.1.0 aims its faults at `/v1/write`, which an outbox now uses only for claims, so nobody cancels, and the write applies. Aimed at `/v1/writes`, it passed 3 of 3, and 5 of 5 in an independent check.
