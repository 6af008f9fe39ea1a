# same-size-patch-crashes-owners

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** After such a write to three fields and a move, one read ended two nodes of three with "a head is malformed".

**Cause.** That of [same-size-patch-is-lost](same-size-patch-is-lost.md). If a field shrank first, the old memory was no head at all.

**Fix.** The same.

**Cost.** The same.

**Test.** `TestTheIndexAddsUpPatchesOfAnySizes` in `store`.
