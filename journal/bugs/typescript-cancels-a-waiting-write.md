# typescript-cancels-a-waiting-write

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** An asynchronous write with a part had the library cancel an earlier plain write whose caller was still waiting, on 18 of 60 devices.

**Cause.** A write counts as a doubt from before its first copy, and the library cancelled every doubt that shared a shard with the later write. Java and Python could do the same at one remove, since a cancel also shuts out the earlier writes of its shard.

**Fix.** Each of the three libraries cancels a doubt in one function. That first waits for the earlier calls to the doubt's shard, and does nothing if one of those has settled the doubt.

**Cost.** None.

**Test.** The case `parts-cancel-spares-a-waiting-retry` shows the second way. The [random test of order](../order-of-calls.md) shows the first.
