# new-id-waits-for-a-plain-write

**State.** Fixed. It was in Java, Python and TypeScript. It came with [the rule of order](../order-of-calls.md), so 1.4.0 does not have it.

**Found by** reading, while [a wider wait](new-id-waits-for-a-dead-shard.md) was mended.

**How it showed.** A plain write waited behind another write to a stuck shard, and so had no id. A call for an id for a sound shard waited until that write ended. Later calls to the sound shard waited with it.
It took a program that makes calls side by side, and takes ids ahead for only some of its plain writes.

**Cause.** Plain writes share an identity, and after a restart only their seqs tell their order. The id may be for a write with a part in the stuck shard, so it must be the higher one.

**Fix.** The call first gives ids to the plain writes that wait ahead of it, oldest first. Such a write keeps its place in the line, and still cancels the earlier unknown writes before it is sent.
It leaves alone those with a higher seq of its own identity, which are later ones. Nobody sees its id until it is sent, so a write that gives up before then still ends as not sent.

**Cost.** The id ages while its write waits. If the wait outlasts the window, the write ends as not applied. If the lineage changes or the time steps back meanwhile, it ends as not sent, since a new id would put it behind the later call's.

**Test.** The case `parts-id-beside-a-plain-write` in `clients/conformance`.
