# one-cut-link-empties-two-nodes

**State.** Fixed. It was never released.

**Found by** an independent test of the first fix of [stuck-node-never-replaced](stuck-node-never-replaced.md), which brought it.

**How it showed.** Two sound nodes of eight could not reach each other. Both lost all their replicas, got a share again once empty, and one was then emptied in each `--replace-after`.

**Cause.** The balancer took for stuck any node that was not ready, lacked a replica, and showed no progress. None of that says that the fault is the node's.

**Fix.** It goes only by a node's own word that its disk is stuck (`balancer/stuck.go`), and no longer guesses at progress.

**Cost.** The shards that span a cut link stay a replica short until it is mended or an operator moves them, as in 1.0.0. So do those of a node that never catches up for any other reason than its disk.

**Test.** `TestNodeThatIsBehindOnASoundDiskKeepsItsReplicas` in `internal/control/balancer`, and `TestOnlyANodeWhoseDiskHasStalledBlamesIt` in the simulator.
