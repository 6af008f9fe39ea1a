# part-passes-an-earlier-write

**State.** Open. No fix was tried. It came with writes with parts, in 1.4.0. The four libraries do not have it.

**Found by** [a review of weakened promises](../runs/weakened-promises.md). The design [knew of it](../atomic-writes.md#a-clients-order), and the manual gave it as a condition.

**How it shows.** A client without a library sets a parcel to "out". That request is late on its way. The client's next write adds to a driver's cash, and sets the parcel to "delivered" in a part.
The second write applies, and then the first, so the delivered parcel is "out". If the parcel is the second write's key, the first is refused as `SUPERSEDED`.

The requirements have each client's writes to a shard apply in the order in which it issued them, with or without a library.

**Cause.** A shard orders a client's ids by their completion records. Only the shard of a write's `key` has its record, so a part leaves nothing that would shut an earlier id out. `after` names one write, in that same shard.

**What a fix would take.** No proof rules one out. A part could raise its client's highest id in its own shard, and be refused if that is higher already. The late write would then be `SUPERSEDED`.
To be put in its place, it would need an `after` for each part. Both change what is logged and what is sent between owners, so they need a new format.

**Until then,** wait for a write's final answer before you send one that shares a shard with it by a part. The libraries do just that.

**Test.** `test/known/part-passes-an-earlier-write`, which is expected to fail.
