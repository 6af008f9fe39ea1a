# longer-route-costs-shards

**State.** Fixed.

**Found by** an independent test.

**How it showed.** A region's routes grew by 60 ms. Its node gave its shards away for all 13 minutes watched, and `status` said only "healthy". A restart would have ended that.

**Cause.** A link was late by what it added to the quickest round trip ever.

**Fix.** If a distant link keeps to one longer round trip for 0.8 s, and its window is not full, that is its route. A verdict takes 1.5 s, so no shard moves.
A link that has ever been under 5 ms is left out: in one data centre the peers can serve those shards far sooner. So is a round trip of over 250 ms. `status` names each node that has given its shards away, with the reason.

**Cost.** The far region goes on owning its third of the shards. With routes of 20, 100 and 130 ms, clients in the first region had a p99 of 263 ms, and 77 while it gave them away.
That is what a cluster founded at those distances has too: owners should be chosen by distance, and not by whether a route once was shorter. Also, a standing queue on a distant link passes for its route, if it is steady and others fill it.

**Test.** `TestARouteThatHasGrownIsNoFault`, in the simulator.
