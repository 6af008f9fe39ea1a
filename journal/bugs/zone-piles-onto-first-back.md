# zone-piles-onto-first-back

**State.** Fixed.

**Found by** an independent test.

**How it showed.** A zone of three nodes was dark for longer than `--replace-after`. The first to return was at once given the whole zone's replicas, whatever its disk could hold.

**Cause.** Nobody is replaced while many are silent, but the wait ran meanwhile. One return brought the silent ones under the limit. And the planner counted only replicas.

**Fix.** A node's return starts the wait afresh for each node that has been away for at most twice as long. That needs no zones, so it covers a rack or a partition too. A node that comes and goes would need ever longer absences to put a replacement off.
Nodes also report their store's size and their free disk, and the planner fills no disk beyond 85% for a node that is only silent.

We take all shards to be of one size, the median over the nodes. The store keeps no size for each shard, and keys hash evenly. The limit is a share of what the store could use, and not of the disk,
or a small cluster on a disk that others have nearly filled could never move a replica.

**Cost.** If two nodes die together and one returns, the other's replacement waits one more `--replace-after`. Shards stay short of a replica if no disk has room under the limit.

**Test.** `TestAZoneMayComeBackOneNodeAtATime` and the four after it, in `balancer`.
