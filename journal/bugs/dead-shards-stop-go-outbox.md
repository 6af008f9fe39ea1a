# dead-shards-stop-go-outbox

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** With two nodes of five down, a Go outbox that had writes for 16 dead shards sent none to any other.

**Cause.** A write kept its place among `MaxInFlight` while its look-up waited for the shard, without end.

**Fix.** A write whose look-up fails, or takes 2 s, has no id yet, and gives up its place. Such shards take turns at half of the places.

**Cost.** Each dead shard holds a place for 2 s once. After an outage, each shard's first write goes out among half as many. Writes that have an id keep their places, as that bounds how many can end as unknown.

**Test.** `TestDeadShardsHoldUpNoOthers` in `client/outbox`.
