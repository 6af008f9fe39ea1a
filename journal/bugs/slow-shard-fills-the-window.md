# slow-shard-fills-the-window

**State.** Fixed in the Go client. Batchers and outboxes are fixed for a shard that settles nothing, and [some cases are left](../slow-shard.md#what-is-left).

**Found by** a run of the whole system at full size.

**How it showed.** In a run on 120 machines, a fault of one hot shard stopped the hub servers' writes to all other shards.

**Cause.** Only a shard that refused its writes for good was set aside. One that was late or overloaded took every place in flight, and then the queue. The batchers and outboxes let it keep every id.

**Fix.** See [the design](../slow-shard.md).

**Cost.** A Go client has at most seven eighths of `MaxInFlight` out to one shard, and half while that shard is slow. Each library may hold twice as many writes as before.

**Test.** `TestOneSlowShardHoldsUpNoOther` in `client`, the story `slow-shard` of the outbox's machine, and the case `async-slow-shard-fills-the-queue`.
