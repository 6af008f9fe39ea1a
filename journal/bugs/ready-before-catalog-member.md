# ready-before-catalog-member

**State.** Fixed.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** Disks are replaced one at a time, each time waiting for /readyz and for every shard to be `settled`. A refilled node holds back
its readiness for its catalog member for only 15 s, counted from its start, also while the catalog is up and the member is on its way.
Here one new disk takes 0.8 s for a sync. The next disk is taken while the member is not back, which costs the catalog
its majority for good. The data is sound, but no node can join, move or be replaced until an operator rebuilds the catalog.

**Cause.** The limit of 15 s is there so that a catalog that is down does not stop the node. But it ran whether or not the catalog was down.

**Fix.** It runs only from the last answer of a majority of the other members, and not while the node waits to trust its disk.
A node also waits for its member if it starts on a copy, or if that member is no founder, and so may be a learner still.
A founder on its own files waits for its vote too, unless the others have no majority when it starts (`catalog/ready.go`).

**Cost.** A node whose member can never start, beside a catalog that works, is never ready. It serves all the same, and its log says why.

**Test.** `TestRepairHoldsUpReadinessForAsLongAsTheCatalogIsUp` and `TestRestartedFounderWaitsForItsVoteOnlyWhileTheCatalogWorks` in `internal/control/catalog`.
