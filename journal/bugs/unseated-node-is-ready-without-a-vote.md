# unseated-node-is-ready-without-a-vote

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [dead-successor-keeps-a-drained-node-unseated](dead-successor-keeps-a-drained-node-unseated.md), which caused it.

**How it showed.** One of three nodes got a new disk, and was restarted before its new member voted. It was then ready for about 2 s with two voters. The operator replaced the next disk, and the catalog was down until `catalog rebuild`.

**Cause.** That fix took the seat of any silent node that had no vote, and only a node with a seat waits for its vote before it is ready.

**Fix.** Such a seat is taken early only while the catalog has all its votes on nodes that answer (`balancer/seats.go`). Otherwise it stays, but does not keep a draining node from taking one.

**Cost.** As in 1.0.0, a node that dies while its member is replaced holds its seat until `--replace-after`, even if another could take it.

**Test.** `TestNodeThatIsRestartedBeforeItsNewMemberVotesKeepsItsSeat` in `internal/control/balancer`.
