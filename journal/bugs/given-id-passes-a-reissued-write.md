# given-id-passes-a-reissued-write

**State.** Fixed. It was in Java, Python and TypeScript. It came with [the giving of ids](new-id-waits-for-a-plain-write.md), and was never released.

**Found by** an independent test of the libraries.

**How it showed.** A plain write waited for a stuck shard across a restore. A second write to its key was called, and then an id was taken for another shard.
The library issued the first write again, with a higher seq than the second's. So the second was shut out, or applied first if the network held the other back.

**Cause.** A call for an id gave ids only to the earlier writes that had none. But a write whose id is of an earlier lineage may need another too, and took that one later.

**Fix.** A call for an id now waits until such a write has ended, and lets other shards' calls pass meanwhile. If the lineage changes after the ids were given, the waiting writes end as not sent, as before.
The Go library issues no plain write again.

**Tried first.** The call gave that write a second id, to use if it was issued again. That kept the order, but the tester's script then ended both writes as not applied:
a restored cluster tells its lineage while it is still closed, and refuses the ids of that time.

**Cost.** If a write's shard stays stuck across a restore or a forced recovery, calls for ids wait until that write ends, and so do later calls to their shards.

**Test.** The case `id-beside-a-reissued-write` in `clients/conformance`.
