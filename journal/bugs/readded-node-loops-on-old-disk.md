# readded-node-loops-on-old-disk

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** A node is removed, joins again under its name, and is later started on a disk from before the removal. It failed once a second, for good, and gave no advice.

**Cause.** A directory is bound to its node's name, and its replicas to the node's number, which a new join changes. The mismatch was an ordinary failure.

**Fix.** Replicas of an earlier number show that the disk is stale (`core/open.go`). The node sets the data aside, and catches up.

**Cost.** None.

**Test.** `TestDataFromBeforeARemovalIsStale` in `internal/engine/core`.
