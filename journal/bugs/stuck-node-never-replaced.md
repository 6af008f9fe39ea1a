# stuck-node-never-replaced

**State.** Fixed.

**Found by** an audit of 1.0.0, and reproduced by freezing one node's file system.

**How it showed.** One node of four had a disk that no longer synced. It answered, and said that it was not ready. Its shards stayed one replica short for as long as that lasted.

**Cause.** The balancer replaced only nodes that were silent.

**Fix.** It also replaces one that lacks replicas, and has said for all of `--replace-after` that its own disk is stuck (`balancer/stuck.go`). The limits on how many are replaced at once hold for both kinds.
A first fix took any node that was not ready and showed no progress, and [emptied sound ones](one-cut-link-empties-two-nodes.md).

**Cost.** A node whose disk is for that long too far behind to take writes is replaced too, and is given a share again once that ends ([later, if it recurs](full-node-replaced-again-and-again.md)). A report has one more field. A node on 1.0.0 lacks it, and so is replaced only if it is silent.

**Test.** `TestNodeWhoseDiskStaysStuckIsReplaced` in `internal/control/balancer`.
