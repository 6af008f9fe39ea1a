# catching-up-node-is-replaced

**State.** Fixed. It was never released.

**Found by** an independent test of the first fix of [stuck-node-never-replaced](stuck-node-never-replaced.md), which brought it.

**How it showed.** A node that fetched the log steadily over a slow link lost its replica after `--replace-after`, half way there.

**Cause.** The balancer saw progress only in snapshots, and in shards that had caught up wholly.

**Fix.** That of [one-cut-link-empties-two-nodes](one-cut-link-empties-two-nodes.md), with its cost.

**Test.** `TestNodeThatIsBehindOnASoundDiskKeepsItsReplicas` in `internal/control/balancer`.
