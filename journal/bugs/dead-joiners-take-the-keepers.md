# dead-joiners-take-the-keepers

**State.** Fixed for the keepers. Joiners still take seats in the catalog.

**Found by** an independent test of the operator's tools.

**How it showed.** Four nodes joined three, and died before they held a shard. A founder that was then restarted never rejoined, and a short pause of another stopped all shards. `status` asked for a forced recovery.
With two dead joiners it took one founder's death and another's restart.

**Cause.** A node became a keeper within a second of its first report. So the joiners were most of the keepers, and a node that restarts needs half of those. The [rule for the time](dead-joiners-and-one-death.md) already did without joiners, and its script's joiners never report.

**Fix.** If so many nodes join that the others could not do without them, they become keepers only as their joins end (`wantedKeepers` in `cluster/keepers.go`). One that an earlier version has chosen stays.

**What is left.** Two dead joiners can hold two of the catalog's five seats. If a founder dies too before the seats have moved, the catalog is down until one of them is back, and the shards serve on. Nodes that die after their joins have ended count as any others.

**Cost.** A cluster that grows from three nodes has no keepers until the new ones have their first shards, which [can leave it without any](death-in-a-growth-leaves-no-keepers.md).

**Test.** `TestJoinersBecomeKeepersOnlyIfTheOthersCanDoWithoutThem` in `internal/base/cluster`. The test's three stories on real nodes now end with every shard served.
