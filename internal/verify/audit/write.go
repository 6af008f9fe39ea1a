package audit

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// fate is what the answers say became of an id.
type fate int

const (
	open fate = iota
	applied
	refused
)

// write is all that a trace says about one id.
type write struct {
	id
	// exchanges holds its writes, cancels and look-ups, in the order received.
	exchanges []*exchange

	fate fate
	// answer is the first exchange that settled it.
	answer *exchange
	// content is the exchange that shows its operations. With two contents and
	// no answer to tell which one counts, the key cannot be checked.
	content   *exchange
	ambiguous bool
	// results is nil unless it applied and its results fit its operations.
	results []*api.Result
	// A write that sets a time to live, or clears it with 0, keeps its other operations apart.
	setsLife bool
	life     time.Duration
	fieldOps []*api.Op
	// copies is the least number of times that it was sent.
	copies int

	// It was first sent no earlier than sent, and settled no later than settled.
	sent, settled micros
	// If it applied, it did so between these times. Neighbours in a chain narrow them.
	earliest, latest micros
	// unseenAt is earliest without the word of stale reads, which may show half of a write with parts.
	unseenAt micros
	// readBack is when the last read that vouches for its fate was sent.
	readBack micros
}

func (w *write) String() string { return fmt.Sprintf("(%s, %d)", w.client, w.seq) }

func (w *write) ops() []*api.Op {
	if w.content == nil {
		return nil
	}
	if w.setsLife {
		return w.fieldOps
	}
	return w.content.Request.GetWrite().Ops
}

// settle works out w's fate, and checks that its answers agree.
func (a *auditor) settle(w *write) {
	w.sent, w.settled = never, never
	others, inert := 0, true
	for _, x := range w.exchanges {
		if x.Request.GetWrite() != nil {
			w.sent = min(w.sent, at(x.Sent))
			inert = inert && a.didNothing(w, x)
			if x.Kind == trace.Call {
				w.copies += max(x.Attempts, 1)
			} else if x.Kind == trace.Probe {
				w.copies++
			} else {
				others++
			}
		}
		if settles(outcomeOf(x)) {
			a.compareAnswer(w, x)
		}
	}
	w.copies = max(w.copies, others)
	a.findContent(w)
	switch {
	case w.answer == nil && inert:
		w.fate, w.settled = refused, at(w.exchanges[0].Received)
	case w.answer == nil:
		w.fate = open
	case outcomeOf(w.answer) == api.Outcome_NOT_APPLIED:
		w.fate = refused
	default:
		w.fate = applied
		a.takeResults(w)
	}
	w.setLifeAside()
	w.earliest, w.latest = w.sent, w.settled
}

// didNothing reports whether x is known to have left no copy that could apply.
func (a *auditor) didNothing(w *write, x *exchange) bool {
	if x.Attempts > 1 || x.BadLink {
		return false
	}
	return outcomeOf(x) == api.Outcome_INVALID || outcomeOf(x) == api.Outcome_EXPIRED && a.closedByClusterTime(w, x)
}

func (a *auditor) compareAnswer(w *write, x *exchange) {
	if w.answer == nil {
		w.answer, w.settled = x, at(x.Received)
		return
	}
	// A call repeats the answer of its last attempt, which tests nothing.
	kinds := [2]trace.Kind{w.answer.Kind, x.Kind}
	echo := kinds == [2]trace.Kind{trace.Attempt, trace.Call} || kinds == [2]trace.Kind{trace.Call, trace.Attempt}
	if !echo || at(x.Sent) > w.settled {
		a.tested(SameAnswer, w.settled, at(x.Received))
	}
	first, again := w.answer.Response.GetAnswer(), x.Response.GetAnswer()
	if first.Outcome != again.Outcome || !slices.EqualFunc(first.Results, again.Results, sameResult) || !sameParts(first, again) || !sameFailure(first, again) {
		a.broke(SameAnswer, shown(w.answer, x), "%v got two different final answers", w)
	}
}

// sameFailure compares what two answers say of a failed condition. A narrow token or a restore may have cost either its value.
func sameFailure(a, b *api.Answer) bool {
	return a.Cause != b.Cause || a.GetFailedOp() == b.GetFailedOp() && (a.Current == nil || b.Current == nil || a.Current.EqualVT(b.Current))
}

func sameResult(a, b *api.Result) bool {
	return a.GetTotal() == b.GetTotal() && a.GetPosition() == b.GetPosition() && a.GetState() == b.GetState() && a.GetExpiresAt() == b.GetExpiresAt()
}

// findContent picks the operations that w stands for, and checks that no other
// content was accepted under its id.
func (a *auditor) findContent(w *write) {
	var rival, rebuffed *exchange
	for _, x := range w.exchanges {
		if x.Response.GetAnswer().GetCause() == api.Cause_ID_REUSED || x.Status == 422 {
			rebuffed = x
		}
		switch ops := x.Request.GetWrite().GetOps(); {
		case len(ops) == 0:
		case w.content == nil:
			w.content = x
		case slices.EqualFunc(ops, w.ops(), func(a, b *api.Op) bool { return proto.Equal(a, b) }):
			if claim(x) > claim(w.content) {
				w.content = x
			}
		case claim(x) > claim(w.content):
			rival, w.content = w.content, x
		case rival == nil || claim(x) > claim(rival):
			rival = x
		}
	}
	if rival == nil {
		// The other content may have gone to another key, but then this one never applied.
		if rebuffed != nil && w.answer != nil && outcomeOf(w.content) == api.Outcome_APPLIED {
			a.broke(IDBound, shown(w.content, rebuffed), "a true retry of %v was refused as a reuse", w)
		}
		return
	}
	a.tested(IDBound, w.sent, max(at(rival.Received), at(w.content.Received)))
	w.ambiguous = claim(w.content) == claim(rival) && claim(rival) == 1
	if outcomeOf(rival) == api.Outcome_APPLIED {
		a.broke(IDBound, shown(w.content, rival), "%v was APPLIED with two contents", w)
	}
}

// claim ranks how well x shows its content to be the one that counts.
func claim(x *exchange) int {
	switch outcome := outcomeOf(x); {
	case outcome == api.Outcome_APPLIED:
		return 3
	case outcome == api.Outcome_NOT_APPLIED:
		return 2
	case outcome == api.Outcome_INVALID:
		return 0
	}
	return 1
}

func (a *auditor) takeResults(w *write) {
	if w.content == nil {
		a.broke(Once, shown(w.answer), "%v is APPLIED, but the trace has no write with that id", w)
		return
	}
	results := w.answer.Response.GetAnswer().Results
	if flaw := resultsFlaw(w.ops(), results); flaw == "" {
		w.results = results
	} else if !w.ambiguous {
		a.broke(WellFormed, shown(w.content, w.answer), "%s", flaw)
	}
}
