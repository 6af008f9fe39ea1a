# own-cancel-ends-as-lost

**State.** Fixed after 1.1.0.

**Found by** an independent test of the latest fixes. [An earlier fix](outbox-reissues-a-persons-cancel.md) caused it.

**How it showed.** One copy of a write is garbled, and the device dies after the outbox's own cancel, before the next id. The shard is recovered by force before the device is back. The Java, Python or TypeScript outbox ends the write as `EXPIRED` with `LOST`, though the survivor has that cancel. It has not applied, and never will. No file was restored.

**Cause.** The outbox cancels `seq` + 1, so the id itself has no record. Below a recovery's fence such an id is `LOST`, and not `SUPERSEDED`, and that allows no new one.

**Fix.** [The outbox sends no such cancel](restored-outbox-drops-a-write.md). It goes on sending the garbled write.
If that is still unanswered at a forced recovery, it gets a new id once [it is known to have left no trace](../outbox-gaps.md#a-lost-id-may-have-left-no-trace).

**Test.** `outbox-garbled-then-recovered` in `clients/conformance`.

That case once failed for a fault of its own: the backup's write ended as `EXPIRED` with the cause `LOST`, which is right for a write in doubt. To let the survivor learn of the commit, it wrote to another shard, which shows nothing, and slept for a second.
A follower learns of the last commit by a heartbeat, and those can be a second apart. Without the sleep it failed 6 times of 6. It now writes to every shard, as the next entry carries the news, and does not sleep.
