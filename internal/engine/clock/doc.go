// Package clock keeps a node's two kinds of time.
//
// Cluster time names things: ids, cuts and cursors. It follows the nodes' wall clocks, and is wrong if most of them are.
// So nothing is destroyed by it. That is left to the stopwatch, which counts only time that surely passed, and may be late.
// Package once turns the two into a shard's horizon and its odometer.
//
// # Rows (table.go, partners.go)
//
// A node's row is what its clocks showed at one moment. Each node keeps the newest row of every node, and passes that table on
// with its heartbeats. A row's age has two parts: how long it was held in tables, and the round trips of the packets that carried it.
// It counts while the first is within the patience and the sum is within the lease. The patience is the time-out of package
// liveness, which grows with the load, times the scale: 1 for up to nine nodes, and otherwise 4, as rows then take several hops.
// A row that does not count displaces none that does.
//
// A node tells time only while the rows of half of the nodes count, leaving out those that are listed as gone.
// If a row tells of a newer map with more nodes, it must be half of those. Failing that, the nodes that are not joining may vote alone (joiners.go).
// The vote on a value is the highest that a majority of the nodes has reached, or half if no more count. Any such group
// includes a sound clock, so a minority can't raise a vote.
//
// # Cluster time (clock.go)
//
//   - A node's guess starts as its wall clock, and runs on its monotonic clock. It is steered towards most wall clocks by at
//     most 1%, so a step of those neither expires ids nor stops writes. Where sound ones differ, many nodes aim at the middle one (abreast.go).
//   - Its floor is a time that half have reached. It rises to the vote on guesses, to any peer's floor, and to any logged time
//     less the lead. It is only ever copied, and never aged, so errors don't add up in it. The guess is raised to the floor.
//   - It tells its guess if the vote on guesses, with the rows' ages, bears that out. Otherwise it tells the time of that vote.
//     So late rows don't hold the time back, and a wrong wall clock gains nothing. An age counts for the patience at most,
//     which is therefore all that a wrong monotonic clock can gain. If half of the rows are no older than that, they alone can bear the guess out.
//
// # The stopwatch (stopwatch.go)
//
// A node's uptime sums the steps of its monotonic clock, less those that may be leaps. The stopwatch follows the vote on how far
// the nodes' uptimes have risen, but never runs faster than its own. No wall clock has a part in it. What befalls a minority must not slow it:
// a node that was paused or cut off counts as much of that as the vote has risen, and its tally is then set level with the others'.
//
// latest.go has the time that a fence needs, mark.go that by which tokens end, and saved.go what a node logs of all this.
package clock
