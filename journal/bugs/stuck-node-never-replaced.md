# stuck-node-never-replaced

**State.** Fixed.

**Found by** an audit of 1.0.0, and reproduced by freezing one node's file system.

**How it showed.** One node of four had a disk that no longer synced. It answered, and said that it was not ready. Its shards stayed one replica short for as long as that lasted.

**Cause.** The balancer replaced only nodes that were silent.

**Fix.** It also replaces one that, for `--replace-after`, is not ready, lacks replicas, and makes no progress: it lacks no fewer, and takes in no snapshot that it can store (`balancer/stuck.go`).
The limits on how many are replaced at once hold for both kinds. A node that waits for a peer's word is left alone, and so are all during a restore.

**Cost.** A node that stays behind for that long under load is replaced too, and is given a share again once it is ready ([later, if that recurs](full-node-replaced-again-and-again.md)). A report has one more field. A node on 1.0.0 lacks it, and so passes for stuck if it completes no snapshot in that time.

**Test.** `TestNodeThatAnswersButNeverGetsReadyIsReplaced` in `internal/control/balancer`.
