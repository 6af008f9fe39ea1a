package sim

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// The window is measured here in true time. An id has it from its seq unless the time may be ahead, and from its
// first send if it was stamped with the nodes' time. Only wrong clocks and a change of owner may cut that short, and the id then keeps its result.

// stamp is what was so when an id was first sent.
type stamp struct {
	sent time.Duration
	// timely is set if the seq was nearly the latest time that a node had told, or later.
	timely bool
	// lag is how far the seq was behind true time, as far as late rows may be the cause.
	lag time.Duration
	// follows is the latest time of an acknowledged write that the seq may have been taken from.
	follows uint64
	// revision is that of the oldest map that a node had.
	revision uint64
}

func (w *world) stamp(seq uint64) stamp {
	_, told := w.clusterTimes()
	// Half the grace is left for steering and drift.
	timely := told != 0 && seq+uint64(w.shape.grace().Microseconds())/2 >= w.frontier()
	return stamp{
		sent: w.now, timely: timely, lag: min(max(-w.ahead(seq), 0), w.shape.lease()),
		follows: min(seq, w.time.acknowledged), revision: w.oldestRevision(),
	}
}

func (w *world) checkExpired(a *attempt, answer *api.Answer) {
	wr, lasts := a.write, w.shape.window
	lookUp := a.request.GetOutcome() != nil
	if lookUp && wr.stamp.timely {
		lasts, _ = w.outcomesKept(wr.stamp.revision)
	} else if lookUp {
		lasts, _ = w.outcomesKept(0) // Its seq may lie in what an earlier setting dropped.
	}
	age, seqAge := w.now-wr.stamp.sent, -w.ahead(wr.request.Seq)
	reached := w.mayBeAhead()
	if w.time.loose {
		reached = w.ahead(w.frontier())
	}
	if w.time.spoilt {
		reached += w.lead()
	}
	if seqAge+reached < lasts {
		w.violate(FullWindow, "the %v is called expired %v after its seq", a, seqAge)
	}
	original := answer.GetOriginal()
	if original != nil && wr.recorded != nil && wr.recorded.lost {
		if original.Cause != api.Cause_LOST {
			w.violate(TrueRefusals, "the %v is told that the original got %v, though a recovery has left that in doubt", a, original)
		}
	} else if original != nil {
		if w.reach(OriginalGiven); wr.recorded == nil || !agree(original, wr.recorded.answer) || a.reuses() && !fitsAnyContent(original) {
			w.violate(AnswersAgree, "the %v is told that the original got %v", a, original)
		}
	}
	if !wr.stamp.timely || w.mostCounted(age)+w.lead() >= lasts {
		return
	}
	switch l := w.ledgerOf(wr.request.Key); {
	case w.time.spoilt && l.firstApplied >= wr.stamp.sent:
		// A shard counts from its first entry, and takes an older id's seq at its word.
	case lookUp:
		w.violate(FullWindow, "the %v is called expired %v after its first send", a, age)
	case wr.recorded != nil && original == nil && !a.reuses():
		w.violate(FullWindow, "the %v has lost its result %v after its first send", a, age)
	case l.ownerChanged >= wr.stamp.sent && w.time.spoilt:
	case w.time.loose && w.hasWrongClocks():
		// An owner's leap that half of the nodes bear out looks like a pause, in which ids age.
	case w.mostCounted(age)+w.lead()+age/100+wr.stamp.lag < lasts:
		w.violate(FullWindow, "the %v is called expired %v after its first send, by the same owner or on right clocks", a, age)
	}
}

// tooOld reports whether an id must be rejected from now on: it has been, or on right clocks it is 1.2 windows old.
// With wrong ones, checkPace bounds how long the horizon may take.
func (w *world) tooOld(wr *write) bool {
	l, lag := w.ledgerOf(wr.request.Key), w.shape.lease()
	if l.spell.owner != nil {
		lag = w.shape.scale() * time.Second
	}
	seq, old := wr.request.Seq, w.shape.window*6/5
	slowest, _ := w.clusterTimes()
	// An owner that was deposed while its clocks stood still may give the true result once more.
	awake := w.time.wokeAt == 0 || w.now > w.time.wokeAt+w.lead()
	return seq < l.last.times.Horizon && awake ||
		!w.time.spoilt && (-w.ahead(seq) > old+lag+w.drifted() || slowest > seq+uint64((old+time.Second).Microseconds()))
}

func (w *world) checkInWindow(a *attempt) {
	// A clock may have gone wrong while the call waited.
	if a.tooOld && (!w.time.spoilt || w.tooOld(a.write)) && a.request.GetOutcome() == nil {
		w.violate(FullWindow, "the %v is not rejected, though it is past its window", a)
	}
}

// checkLoggedInTurn keeps a client's order in any cut: a write is logged no earlier than those that its seq follows.
// With a lineage that holds on any clocks, as it waits for its seq. Without, it waits for 2 s at most.
func (w *world) checkLoggedInTurn(wr *write, e *loggedEntry) {
	after, excused := wr.request.Seq, false
	if wr.request.Lineage == "" {
		after, excused = wr.stamp.follows, w.time.spoilt && w.now >= wr.stamp.sent+2*time.Second*9/10
	}
	if e.times.Time < after && e.index != 0 && !excused {
		w.violate(WholeCuts, "%v is logged %v before a time that it follows", wr, micros(after-e.times.Time))
	}
}

// checkToldAfter is the other half of that: the client's next seq is no earlier than this write's logged time.
func (w *world) checkToldAfter(a *attempt, response *api.Response) {
	if response.GetAnswer().GetOutcome() != api.Outcome_APPLIED {
		return
	}
	logged := a.write.recorded.entry.times.Time
	if w.time.acknowledged = max(w.time.acknowledged, logged); response.Now < logged {
		w.violate(WholeCuts, "the %v is answered with a time that is %v before its entry's", a, micros(logged-response.Now))
	}
}
