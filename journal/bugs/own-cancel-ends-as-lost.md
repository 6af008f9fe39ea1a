# own-cancel-ends-as-lost

**State.** Open.

**Found by** an independent test of the latest fixes. [An earlier fix](outbox-reissues-a-persons-cancel.md) caused it.

**How it showed.** One copy of a write is garbled, and the device dies after the outbox's own cancel, before the next id. The shard is recovered by force before the device is back. The Java, Python or TypeScript outbox ends the write as `EXPIRED` with `LOST`, though the survivor has that cancel. It has not applied, and never will. No file was restored.

**Cause.** The outbox cancels `seq` + 1, so the id itself has no record. Below a recovery's fence such an id is `LOST`, and not `SUPERSEDED`, and that allows no new one.

**What was tried.** Nothing. `LOST` says that nobody knows, which is never false. To send the write again, the outbox would have to be sure that no sound copy applied in the entries that were lost.

**Test.** `test/known/own-cancel-ends-as-lost`, which is expected to fail.
