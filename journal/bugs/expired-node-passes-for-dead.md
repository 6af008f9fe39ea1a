# expired-node-passes-for-dead

**State.** Fixed.

**Found by** an independent test of the fix of [long-paused-node-passes-for-dead](long-paused-node-passes-for-dead.md), which left it.

**How it showed.** n1 alone had the latest write, and ran, but its certificate had expired. `do-without n1 --accept-loss` went ahead without `--anyway`, and the total was 40 of 80.

**Cause.** Every failed request but one that timed out counted as a dead node, and so did a failed handshake.

**Fix.** Once a connection is taken, only an answer that names another node or cluster shows that the node is not there (`catalog/dowithout.go`).

**Cost.** If some other program has taken the port, or a node there has no map yet, it takes `--anyway`.

**Test.** `TestOnlyARefusalShowsThatASilentNodeIsGone` and `TestStrangerDoesNotAnswerForANode` in `internal/control/catalog`.

The dials have since been deleted, with their tests: a node that gives no report [always takes `--down`](long-paused-node-passes-for-dead.md).
