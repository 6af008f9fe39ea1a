// Package statement lets a machine reboot while one of its peers is down.
//
// Take a shard whose voters are A, B and C. After a reboot A can't show that its disk has not gone back in time, so
// it needs the word of both B and C: it may have decided something with C alone. If C is down, the shard stops.
//
// So that word is given in advance. A node that loses a peer closes its link, which means that it drops the peer's
// Raft messages. It then leaves a statement with the keepers, which are most of the cluster's nodes. The statement
// says how far each replica that it shares with the peer has got. The node withdraws the statement before it
// listens again. So while a statement by either of two nodes stands, the two have decided nothing beyond it.
//
//  1. A link closes once its peer has been silent or unfit for a while, and all links are closed at a start (link.go).
//  2. A statement covers only replicas that are not in doubt, and only what their node has synced.
//  3. Keepers hold statements in memory alone, so a disk that is put back revives none. A deposit quotes a ticket
//     that each withdrawal changes, so one that arrives late is refused (keeper.go).
//  4. A link opens once half of the keepers, counting its two ends, have dropped the node's statement about it.
//  5. A statement may be used if over half of the keepers hold one, not counting the two ends (search.go). That set
//     overlaps the set of rule 4, so at least one of them has a statement from after the link was last open.
//     The furthest is used. A keeper counts only if it heeds the voters that did answer, and
//     shard/statement.go has the other conditions on those.
//  6. Both sides of each exchange must mean the same keepers. Those change in two edits of the map, between which
//     no statement is made and a link needs half of both lists (cluster.Map.NextKeepers). Package survey
//     holds a change back while a shard may need the statements that it would erase.
//  7. A link is open to one disk of its peer. If a voter's disk has been replaced, the statement is withdrawn only for the
//     new one. The partial statement that is left stands in for the lost voter, as a whole one does for a dead voter.
//
// To forget a statement is always safe, and only brings back the wait for the absent voter.
// journal/statements.md has the reasons, and the cases that must still wait.
package statement
