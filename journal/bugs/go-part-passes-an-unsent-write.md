# go-part-passes-an-unsent-write

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** A collection for a driver ended as not sent, and was issued again. A hand-over with that driver as a part had stayed in the queue, and so applied first.

**Cause.** A waiting write was listed only under its own key.

**Fix.** It is listed under the key of each of its records. When it ends unsent, so does every later write that shares a record with it, or with another that ends so. Their callbacks run in the order of the calls.

**Cost.** None.

**Test.** `TestWritesEndWithAnUnsentOneThroughTheirParts` in `client`. The [random test of order](../order-of-calls.md) finds it too.
