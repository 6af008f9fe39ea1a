// Package callorder is one seeded random test of a library's rule of order. The conformance suite runs it on every
// library with real nodes, and package client runs many more seeds on virtual time.
//
// A story is a program that makes writes with parts, takes ids ahead, gives up, retries, cancels and restarts, while the way
// to some shards fails. A write has its place from its first call on, and [Run] judges three things by that:
//
//   - Each record has exactly the writes that applied, in the order of their places.
//   - A write whose caller waits is applied, unless the program itself gave a reason to shut it out.
//   - A write that ends unsent takes with it the plain writes to its records that were waiting behind it.
package callorder

import "time"

// Patience is the time-out of a call that waits for its answer.
const Patience = time.Minute

// Verb is what a call does. The values are those of the conformance suite's drivers.
type Verb string

const (
	Write      Verb = "write"
	WriteAsync Verb = "write_async"
	NewID      Verb = "new_id"
	Retry      Verb = "retry"
	Cancel     Verb = "cancel"
)

// Call is about a write that appends its event to each of its records, of which the first is its own.
type Call struct {
	Verb  Verb
	Keys  []string
	Event string
	// ID is from an earlier Answer.
	ID      any
	Timeout time.Duration
}

// Outcome is how a call ended.
type Outcome string

const (
	Applied    Outcome = "APPLIED"
	NotApplied Outcome = "NOT_APPLIED"
	NotSent    Outcome = "NOT_SENT"
	Unknown    Outcome = "UNKNOWN"
)

// Answer has no Outcome if its call was a NewID.
type Answer struct {
	Outcome Outcome
	Reason  string
	ID      any
}

// Fault is what the way does to the requests for one shard.
type Fault int

const (
	None Fault = iota
	// WritesRefused, WritesLost and AnswersLost let cancels through.
	WritesRefused
	WritesLost
	AnswersLost
	AllLost
	faults
)

// Device is a library, its way to a cluster, and that cluster.
type Device interface {
	// Begin returns once the call has its place among the client's. It returns nil if a full queue has turned the call away.
	Begin(Call) (join func() Answer)
	// Close ends the open calls, and Open starts the program again under the same name.
	Close()
	Open()
	// Harm sets the fault of the requests whose own key is in a shard.
	Harm(shard uint32, fault Fault)
	History(key string) []string
}
