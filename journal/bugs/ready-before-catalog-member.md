# ready-before-catalog-member

**State.** Open.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** Disks are replaced one at a time, each time waiting for /readyz and for every shard to be `settled`. A refilled node holds back
its readiness for its catalog member for only 15 s, counted from its start, also while the catalog is up and the member is on its way.
Here one new disk takes 0.8 s for a sync (SYNC_MS, by strace). The next disk is taken while the member is not back, which costs the catalog
its majority for good. The data is sound, but no node can join, move or be replaced until an operator rebuilds the catalog.

**Cause**, by the lines of 1.0.0. internal/control/catalog/seat.go:25 and :72: `Mending` ends 15 s after the node's start, also if the catalog is up and the repair is under way.

**Fix.** None has been tried yet.

**Test.** `test/known/ready-before-catalog-member`, which is expected to fail.
