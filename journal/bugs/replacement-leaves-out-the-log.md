# replacement-leaves-out-the-log

**State.** Fixed.

**Found by** [an independent test of regions](../runs/regions.md).

**How it showed.** A node with an empty disk of 420 MB replaced a silent one. Its disk ended 91% full, where the limit is 85%.

**Cause.** All that was free counted as room for the store, though the node's shared log had yet to grow.

**Fix.** Nodes report their logs' sizes. The balancer leaves room for each to reach the median (`balancer/space.go`). That run was not repeated.

**Cost.** A disk that is smaller than the usual log is given no replicas by choice.

**Test.** `TestAnEmptyNodeKeepsRoomForItsLog` in `control/balancer`.
