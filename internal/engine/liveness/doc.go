// Package liveness tells which nodes are live, how quick each is, and what the link to it
// carries. It knows that from the heartbeat at the head of every packet between two nodes.
//
// An owner holds its lease while it and a majority of its shard are live. The lease
// says who may accept work and when a successor may campaign. It decides no answer:
// the Raft term is the fence, so a wrong guess here only costs time.
//
// Slow is not dead, because an election makes work, and work makes nodes slower. So:
//
//   - Every wait for another node is a multiple of what a majority has lately taken
//     (timeout.Scaled). One late node is left behind. If all are late, all wait.
//   - Time for which this node did not run counts against no other.
//   - A node that is much slower than its peers says so, and they take its shards
//     by transfer, which loses nothing (outlier.go). So does one with bad links (remote.go).
//     One whose links are very late only for some shards gives those away (reach.go).
//   - A packet counts as lost only on evidence, which is a gap in the numbers.
//   - A link is given no more than it carries, so that heartbeats are not late (window.go).
//
// table.go has the exchange of heartbeats, pace.go the measuring, and view.go the answers.
package liveness
