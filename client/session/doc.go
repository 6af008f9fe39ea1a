// Package session is the Go library without its I/O: one client as a state
// machine. It starts no goroutine and reads no clock, so the simulator runs the
// same code as a scanner does. Programs use package client, which drives it.
//
// A request is sent again only on evidence that it is needed:
//
//   - its connection has broken, or has gone silent (probe.go);
//   - a pong shows that the node lacks it (probe.go);
//   - the node has refused it, and perhaps set a delay (retry.go).
//
// Lateness is no evidence, since a late request is usually in a queue that a copy
// would only lengthen. clients/conformance/rules/retries.md has the rules for other languages.
//
// Each part owns its state:
//
//	lanes       the order of writes to a shard        lane.go
//	visitors    the order of writes across shards     order.go
//	unsent      which writes fail together            unsent.go
//	stamper     the identity, and seqs                stamper.go
//	clusterMap  nodes and owners                      clustermap.go, stranger.go
//	links       connections, and the search for one   links.go, search.go, wide.go
//	homing      the search for a nearer one           homing.go
//	pace, probe when to ping, and when to give up     probe.go
//	budget      how many resends                      retry.go
//	window      how many calls in flight              window.go
//	share       how many of them for one shard        share.go
//	bench       calls whose refusals will last        sideline.go
//	throttle    how many to a node that is behind     throttle.go
//
// A Session moves calls between them. A call that has started is at any time in one
// of these places, so that no event needs to walk all calls:
//
//	out      on a link, until an answer or evidence
//	timed    until its delay is over, or a retry has a place in flight
//	held     until its link's throttle has a place for it
//	benched  until its turn among the calls whose refusals will last, or until its dead shard's scout is answered
//	unpaid   until the budget has a resend for it
//	stalled  until there is a connection, or a fresh sample of cluster time
//	behind   until its predecessor in the lane is answered, or out on the same link within the lane's share
//	yielding until an earlier write that shares a shard with it, from another lane, is answered
//	saving   until the host has saved its id
//	nowhere  if its caller has given up, until a later write needs it
package session
