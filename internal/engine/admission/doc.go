// Package admission decides when an owner takes on a call.
//
// Work waits before admission, where waiting is free: a call that waits has cost
// nothing but its memory. Admitted work finishes, because little is admitted at a
// time. So an overloaded node runs as fast as a busy one, and only its queue grows.
//
// There is one queue a node. Direct and forwarded calls share it, and the oldest
// seq goes first, so a write that was refused and sent again has kept its place.
// But no token's name can put itself far ahead of the others, by its seqs or by its numbers (line.go).
// Half of a round is for the shards that would wait longer than others because of that.
// A round admits calls until one of three limits is reached (limits.go):
//
//   - The round's own, which keeps it short, so that heartbeats leave on time.
//     What a round takes without any calls does not count against them (overhead.go).
//   - The work in progress. It follows what the node has lately finished, and so
//     holds back whatever is slow: processors, disks, links or followers.
//   - The memory of the calls in progress, with the largest answers that they could have.
//
// No shard may hold up the others. One that finishes nothing is given little, and
// one that is hot gets at most half of the queue, and of a round that others wait for.
//
// The queue holds about half a second's work. Beyond that the host is told to leave
// calls in their sockets (Pressure.Room), where they have not even been read.
//
// While nothing waits, calls do not pass through the queue at all. Each of the
// round's goroutines has an Allowance, and admits from that as calls arrive.
//
// The package starts no goroutine and reads no clock.
package admission
