# dead-shards-stop-go-outbox

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** With two nodes of five down, a Go outbox that had writes for 16 dead shards sent none to any other.

**Cause.** A write kept its place among `MaxInFlight` while its look-up waited for the shard, without end.

**Fix.** A write whose look-up takes 2 s has no id yet. It gives up its place, and goes on waiting. At first it did so on a bench of 128 seats, [which could fill](full-bench-holds-live-shard.md).
A first fix ended such a look-up and tried again later, which caused [three bugs](offline-is-trouble.md).

**Cost.** Each dead shard holds a place for 2 s once. A write that has waited for a place again costs a second look-up. Writes that have an id keep their places, as that bounds how many can end as unknown.

**Test.** `TestDeadShardsHoldUpNoOthers` in `client/outbox`.
