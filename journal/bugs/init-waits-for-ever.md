# init-waits-for-ever

**State.** Fixed. No release had it.

**Found by** an independent reading of [the fix that made `init` wait for health](init-returns-before-health.md).

**How it showed.** If a member of the catalog could not start, as when another program has its port, `waybill init` never returned. Nor did it if a founder died just after the founding.

**Cause.** Its only limit was on calls that fail.

**Fix.** It fails once the cluster has got no further for a minute, and says that it is founded and what it lacks. A state that was seen before is no progress, so a member that keeps crashing ends it too.
More shards with an owner are progress, also while no node is ready. Our first try missed that, and gave up on starved nodes that were still electing.

**Test.** `TestInitGivesUpOnlyOnAClusterThatGetsNoFurther` in `internal/control/admin`.
