# init-returns-before-health

**State.** Fixed, but on starved processors `status` can still be degraded just afterwards.

**Found by** `TestOperatorsPage`, on slow machines.

**How it showed.** `waybill status`, which the manual gives right after `waybill init`, exited with 2 or 3. With raced nodes and 2,000 shards on five crowded cores, that happened in 2 of 25 starts.

**Cause.** `init` returned at the first look that found every shard served and whole. But a replica counts as behind only after 2 s, and the work that follows 2,000 elections was still to come.
In both failures it made rounds so late that some 300 shards changed owners just after `init` had returned.
Nor did `init` wait for two other things that `status` calls degraded: a member of the catalog that is not up after 10 s, and a node's first search for damage.

**Fix.** It waits for those too, and until all has been well at every look for 2 s (`admin/await.go`).
A cluster that is starved later is unhealthy, and `status` is right to say so: it still did in 1 of 12 starts, beside seven other raced clusters on five cores. So `TestOperatorsPage` no longer runs beside other clusters. Its commands and checks are the page's, as ever.

**Cost.** `init` takes 2 s longer.

**Test.** `TestInitWaitsForAllThatStatusWouldMiss` in `internal/control/admin`, which takes the place of three tests of one thing each.
