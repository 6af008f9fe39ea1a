package client

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

type kind uint8

const (
	kindWrite kind = iota // numbered by this client at its first send
	kindRetry
	kindCancel
	kindOutcome
	kindRead
	kindMap // the library's own, outside MaxInFlight
)

// call is one request, from the caller's call to its final answer.
type call struct {
	kind    kind
	number  uint64
	shard   uint32
	request api.Request
	// The body of a write lives here, so that a write is one allocation. Its
	// Seq is 0 until the first send. A cancel or a look-up keeps its id here too.
	write    api.WriteRequest
	wrapper  api.Request_Write
	minAfter uint64 // the After of a saved write

	list       *callList // nil once the call is forgotten
	prev, next *call
	// The neighbours in the lane.
	earlier, later *call
	inLane         bool

	// The latest attempt.
	attempts int
	link     *link         // where it is out, or nil
	sentAt   time.Duration // when
	due      time.Duration // when it times out or, if it is not out, may be followed

	// What earlier attempts have shown.
	firstSentAt time.Duration
	node        *node         // where the latest attempt went
	nodeSince   time.Duration // when the first of the attempts in a row went there
	avoid       *node
	timedOutOn  *link // where the attempt before the latest went unanswered
	setbacks    uint8 // time-outs and refusals, for the backoff
	waits       uint8 // WAITING answers
	slow        bool  // a predecessor may be what holds it up
	charged     bool  // the next attempt comes out of the budget

	// The end. None of this changes once the call is on Client.ended.
	unwatch    func() bool
	onReceipt  func(Receipt, error)
	onResponse func(*api.Response, error)
	receipt    Receipt
	response   *api.Response
	err        error
	nextEnded  *call
}

func newWrite(kind kind, s SavedWrite) *call {
	w := &call{kind: kind, minAfter: s.After}
	w.write.Client, w.write.Seq, w.write.Key = s.ID.Client, s.ID.Seq, s.ID.Key
	w.write.After, w.write.Ops = s.After, cloneOps(s.Ops)
	w.wrapper.Write = &w.write
	w.request.Request = &w.wrapper
	return w
}

func (w *call) id() ID {
	return ID{Client: w.write.Client, Seq: w.write.Seq, Key: w.write.Key}
}

func (w *call) isWrite() bool { return w.kind == kindWrite || w.kind == kindRetry }

// check refuses what a node would, so that a malformed write never takes a place in a lane.
func (w *call) check() error {
	if w.kind == kindWrite {
		const someTime = 1_800_000_000_000_000
		w.write.Seq = someTime
		defer func() { w.write.Seq = 0 }()
	}
	if answer := w.request.Check(); answer != nil {
		return refused(answer)
	}
	return nil
}

// unanswered returns the error for a call that ends without a final answer.
func (w *call) unanswered(why error) error {
	switch {
	case w.write.Seq != 0:
		// A saved write was sent by someone, even if not by this call.
		return &UnknownError{Write: SavedWrite{ID: w.id(), After: w.after(), Ops: cloneOps(w.write.Ops)}, Err: why}
	case w.attempts == 0:
		return notSent(why)
	default:
		return unansweredRead(why)
	}
}

// report runs the callback, outside the client's lock.
func (w *call) report() {
	if w.unwatch != nil {
		w.unwatch()
	}
	if w.onReceipt != nil {
		w.onReceipt(w.receipt, w.err)
	} else {
		w.onResponse(w.response, w.err)
	}
}

// callList is a doubly linked list that needs no allocation. A call is in one at most.
type callList struct {
	first, last *call
	size        int
}

func (l *callList) push(w *call) {
	w.list, w.prev, w.next = l, l.last, nil
	if l.last == nil {
		l.first = w
	} else {
		l.last.next = w
	}
	l.last = w
	l.size++
}

func (l *callList) remove(w *call) {
	if w.prev == nil {
		l.first = w.next
	} else {
		w.prev.next = w.next
	}
	if w.next == nil {
		l.last = w.prev
	} else {
		w.next.prev = w.prev
	}
	w.list, w.prev, w.next = nil, nil, nil
	l.size--
}
