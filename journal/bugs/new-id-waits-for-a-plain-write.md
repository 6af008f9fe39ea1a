# new-id-waits-for-a-plain-write

**State.** Open, in Java, Python and TypeScript. It came with [the rule of order](../order-of-calls.md), so 1.4.0 does not have it.

**Found by** reading, while [a wider wait](new-id-waits-for-a-dead-shard.md) was mended.

**How it shows.** A plain write waits behind another write to a stuck shard, and so has no id. A call for an id for a sound shard waits until that write ends. Later calls to the sound shard wait with it.
It takes a program that makes calls side by side, and takes ids ahead for only some of its plain writes.

**Cause.** Plain writes share an identity, and after a restart only their seqs tell their order. The id may be for a write with a part in the stuck shard, so it must be the higher one.

**A fix to try.** Give the waiting write its id at once, as Go does. It must still cancel the earlier unknown writes before it is sent, and would end as unknown instead of not sent. Nothing was tried.

**Test.** `test/known/new-id-waits-for-a-plain-write`, for Python.
