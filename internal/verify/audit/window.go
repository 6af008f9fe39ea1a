package audit

import "github.com/parcelwise/waybill/api"

// An id's age can be told in two ways, and an answer must pass both. One trusts
// the cluster: `now` less seq. The other trusts only the trace's clock, and so
// catches a cluster whose time jumps. It needs a seq that was the true time of
// the first send, give or take this share of the window.
const seqTolerance = 30

func (a *auditor) checkWindow(w *write) {
	window := span(a.header.Window)
	seq, slack := micros(w.seq), window/seqTolerance
	honest := w.sent != never && w.sent-slack <= seq && seq <= at(w.exchanges[0].Received)+slack
	younger := func(x *exchange, age micros) bool {
		now := clusterTime(x)
		return now != 0 && now < seq+age || honest && at(x.Received)+a.leap < w.sent+age
	}
	for _, x := range w.exchanges {
		outcome := outcomeOf(x)
		if x.Request.GetOutcome() != nil {
			a.checkLookUp(w, x, younger(x, max(span(a.header.KeepOutcomes), window)))
			continue
		}
		expired := outcome == api.Outcome_EXPIRED
		if window == 0 || !expired && !settles(outcome) {
			continue
		}
		if younger(x, window) {
			if x != w.exchanges[0] || x.Attempts > 1 {
				a.tested(WindowKept, w.sent, at(x.Received))
			}
			if expired {
				a.broke(WindowKept, shown(w.exchanges[0], x), "%v was EXPIRED inside the window of %v", w, a.header.Window)
			}
		} else if a.closedByClusterTime(w, x) || honest && at(x.Sent) >= max(seq, w.sent)+window*6/5 {
			a.tested(WindowClosed, min(w.sent, at(x.Sent)), at(x.Received))
			if !expired {
				a.broke(WindowClosed, shown(w.exchanges[0], x), "%v was %v more than 1.2 windows after its first send", w, outcome)
			}
		}
	}
}

// closedByClusterTime reports whether w was 1.2 windows old before x was even sent.
func (a *auditor) closedByClusterTime(w *write, x *exchange) bool {
	window, now := span(a.header.Window), clusterTime(x)
	return window > 0 && now != 0 && now-(at(x.Received)-at(x.Sent)) >= micros(w.seq)+window*6/5
}

func clusterTime(x *exchange) micros {
	return micros(max(x.Response.GetNow(), x.Response.GetAnswer().GetNow()))
}

// checkLookUp leaves the comparison of results to compareAnswer.
func (a *auditor) checkLookUp(w *write, x *exchange, kept bool) {
	stillOpen := x.Response.GetAnswer().GetCause() == api.Cause_STILL_OPEN
	expired := outcomeOf(x) == api.Outcome_EXPIRED
	if w.answer == nil || w.settled >= at(x.Sent) || !stillOpen && !expired && !settles(outcomeOf(x)) {
		return
	}
	a.tested(LookUp, w.settled, at(x.Received))
	switch {
	case stillOpen:
		a.broke(LookUp, shown(w.answer, x), "%v was settled, and a later look-up calls it open", w)
	case expired && kept:
		a.broke(LookUp, shown(w.answer, x), "the outcome of %v was dropped early", w)
	}
}
