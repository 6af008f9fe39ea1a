# two-dead-joiners-stop-a-lone-node

**State.** Fixed.

**Found by** an independent test of the fix of [dead-joiner-stops-a-lone-node](dead-joiner-stops-a-lone-node.md).

**How it showed.** Two nodes join a lone founder, and die before they vote in a shard. The founder served nothing until they were removed. Four joiners did the same to three nodes.

**Cause.** The time needs half of all listed nodes. The map did not tell a node that had only been listed, or placed, from one that holds a vote.

**Fix.** A node is listed as *joining* until the balancer finds that it votes in a shard, or runs and is given none (`balancer/joiners.go`). So nothing has to be edited when it dies, which may take the catalog with it.
If fewer than half are heard, but **all** the nodes that are not joining, those vote on the time alone (`clock/table.go`). Nor does a joiner's silence make a node call itself cut off (`liveness/table.go`):
with the first part alone the founder served, and its `/readyz` still failed.

Half of the others was weighed, and not built. They could be old machines, whose shard the rest have [recovered](old-disks-serve-after-recovery.md). While all are together, no voter is left to recover from.

**Cost.** One more edit for a join. Those nodes go by their own clocks, as they did before the join, after 2 s of waiting for more at a start.
If a shard is recovered from a copy of one's disk, or from a learner, while all of them run on out of reach, they now serve on even if the joiners outnumber them.

A joiner that has come to vote counts like any node. If most nodes then die, the rest stop, as in any cluster.

**Test.** `TestALoneNodeOutlivesJoinersThatNeverVoted` in `test`, `joiners_test.go` in `clock` and `balancer`, and `TestSilentJoinersLeaveNobodyAlone` in `liveness`.
