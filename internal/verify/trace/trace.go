// Package trace records what clients sent and got back, so that an auditor can
// check it later. internal/verify/trace/README.md describes the JSON-lines form.
//
//	w, err := trace.Create(dir, "load", trace.Header{Shards: 64, Window: time.Minute})
//	w.Record(trace.Exchange{Kind: trace.Call, Due: due, Sent: sent, Received: time.Now(), Request: req, Response: resp})
//	err = w.Close()
//
// # What must be recorded
//
//  1. A Call for every write id that may have reached a node, with its
//     operations, also if the caller gave up or the run ended first (Response is
//     then nil or UNKNOWN). A write reissued under a new id is a second Call.
//  2. A Call for every cancel, look-up, read and page of history.
//  3. An Attempt for every send that did not give a Call its answer: lost,
//     refused, timed out, or copied by the network. Recording the send that did
//     give the answer is harmless, and doubles the trace's size.
//  4. Once the writes have stopped, a Final read of every key that was written,
//     and Final pages that cover each of its histories.
//
// Every key must be new: the auditor takes a key to start empty, and any effect
// that no recorded write explains for a broken promise.
//
// # Clocks
//
// Sent must be taken before the request leaves and Received after the answer
// arrives. A wider interval is safe and only blunts the checks. A Writer reads
// the wall clock once and measures from there on the monotonic clock. Processes
// on one machine are taken to agree. On several machines, each Header must bound
// its clock's error, and the auditor widens every interval by that much.
package trace

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// Header opens each file of a trace.
type Header struct {
	// The cluster's settings. A process that doesn't know one leaves it 0, and
	// the auditor takes it from another file.
	Shards       int
	Window       time.Duration
	KeepOutcomes time.Duration

	// ClockError bounds how far this process's clock is from the clock that
	// all files share. It is 0 when they all come from one machine.
	ClockError time.Duration
}

// Kind says what part an exchange played.
type Kind uint8

const (
	// Call is one request as the application saw it, from handing it to the
	// library to the last answer. Only Calls count toward waits.
	Call Kind = iota
	// Attempt is one send on behalf of a Call. A write's Ops may be left out.
	Attempt
	// Probe is a request made to test a promise, such as the retry of an old id.
	Probe
	// Final is a read made after all writes stopped.
	Final
)

// Exchange is a request and what came back.
type Exchange struct {
	Kind Kind
	// Due is when an open-loop load meant to send. Zero means Sent.
	Due  time.Time
	Sent time.Time
	// Received is when the answer came, or when the sender gave up.
	Received time.Time
	// Node is the name or address of the node that was asked last, if known.
	Node string
	// BadLink is set for a client whose link loses or copies messages on purpose.
	BadLink bool
	// Attempts counts a Call's sends, the first included. 0 means not counted.
	Attempts int
	// Status is the HTTP status, or 0 for another protocol.
	Status int

	// Request is a write, cancel, outcome, record or history request.
	Request *api.Request
	// Response is nil if nothing came back. A key never written is NotFound.
	Response *api.Response
}

// Fault is something done to the cluster on purpose.
type Fault struct {
	Kind   string
	Nodes  []string
	Detail string
	// Start is when the harm began, and End when it was undone.
	Start, End time.Time
	// Outage marks a fault that no store could serve through, such as the loss
	// of a majority. The time that it lasts does not count against the longest
	// wait promised. Every other promise still holds.
	Outage bool
}

// Item is one record of a file. Exactly one field is set.
type Item struct {
	Exchange *Exchange
	Fault    *Fault
}
