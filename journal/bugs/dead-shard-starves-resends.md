# dead-shard-starves-resends

**State.** Fixed, though [the write can now wait 7 s for its turn](outage-spends-the-resends.md).

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** The library's budget of resends goes to its oldest calls first. Calls to shards that stay down remain the oldest,
and take all of it. So a later write that has been refused once is never sent again, although its own shard serves.
Here three nodes of five go away and one comes back, which mends some shards and not others. A client with the default
settings has 220 writes open to the others, which is under MaxInFlight, and one to a shard that mends.
With READS=1 the 220 are consumers.

**Cause.** Each token of the budget went to the oldest call, and calls to a dead shard stay the oldest.

**Fix.** Calls take turns. A call that a node had kept while it waited for an owner is sent again for nothing, as the node has set its pace.

**Cost.** While a shard has no owner, each call to it is sent again every 4 s, where a client sent 16 a second in all.

**Test.** `TestCallsToADeadShardLeaveResendsForOthers` in `client`.
