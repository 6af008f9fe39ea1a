# same-size-patch-is-lost

**State.** Fixed.

**Found by** an independent test of the core, by its record of clients' requests under moves and kills.

**How it showed.** A record had 256 bytes or more, and one write made a field longer by as much as it made another shorter, such as "collect $40" with "delivered". If the shard changed owner within 10 s, that acknowledged write was lost, for good.

**Cause.** The index of entries that are not yet checkpointed adds up a record's patches, and stored the sum back only if its length had changed. But the sum moves as soon as one field outgrows its memory.
So the next owner was given the old head, and built on it. Neither the store's tests nor the simulator had a write whose fields changed size in opposite ways.

**Fix.** It is always stored back. The other callers of `record.Apply` already kept what it returns. Nothing can mend a record that 1.0.0 has already got wrong: its events and kept outcomes show what it should hold. Such a record no longer [hides new events](upgraded-record-swallows-new-events.md) or [fails nodes](upgraded-record-fails-every-node.md).

**Cost.** One allocation for each patch that the index takes in, which happens only when a head is not cached.

**Test.** `TestTheIndexAddsUpPatchesOfAnySizes` in `store`.
