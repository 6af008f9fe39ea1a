// Package fair keeps one token from stopping others, by one rule: what a request takes is charged to its
// token's name. When that runs short, the name that holds least goes first, and the one that holds most gives way.
//
//   - sender.go: a request carries its name wherever it goes, also to other nodes.
//   - lines.go, turns.go: work, and the waiting for it.
//   - memory.go: the bytes that a client can keep a node holding.
//
// Nothing is set aside for names that are not there, so one that is alone gets all. Without tokens, all requests have one name.
//
// Calls wait for their owners in package admission, where names take turns too, but the oldest write must go first.
package fair
