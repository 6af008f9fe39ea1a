# go-forgets-an-abandoned-part

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** A write with a part ended as unknown, and then some thousands of others did. A later write to the part's record applied, and after it a retry of the first.

**Cause.** Beyond a bound, the client forgot the oldest writes that were given up. A later write shuts those out only in the shard of their own keys.

**Fix.** Such a write becomes a cancel that keeps its position and its shards. Neighbours in a lane become one cancel, so the bound still holds. It is sent only when a later write needs it.

**Cost.** One cancel for each such shard. The retry of a write that it has shut out gets `NOT_APPLIED`.

**Test.** `TestNoNumberOfTimeOutsLetsAWritePassAPart` in `client`. The [random test of order](../order-of-calls.md) finds it too.
