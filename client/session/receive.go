package session

import (
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
)

// Received takes a response. It does not keep r itself.
func (s *Session) Received(now time.Duration, link *Link, r *api.Response) {
	s.begin(now)
	if r.Tag == 0 && r.Hint != nil && r.Response == nil {
		s.takeNews(r.Hint)
		return
	}
	if s.closed || s.takeVisitors(link, r) {
		return
	}
	link.probe.heard()
	link.probe.frameGrewAt = never
	link.flow.asked = min(micros(r.GatherMicros), maxGather)
	if limit, stale := s.cluster.takeHint(r.Hint); stale {
		s.refreshWithin(limit)
	}
	if r.Lineage != "" {
		s.stamper.takeLineage(r.Lineage)
		link.lineage = r.Lineage
	}
	if r.Now != 0 && !link.closed {
		s.moveOnTo(link.lineage)
	}
	if answer := r.GetAnswer(); answer.GetCause() == api.Cause_UNAUTHENTICATED && s.config.RenewsToken {
		link.lapsed = errors.New(answer.Reason)
	}
	if r.Tag == 0 || r.Tag&pingTag != 0 {
		s.takeStatus(link, r)
	} else if w, open := s.calls.byNumber.Get(r.Tag >> attemptBits); open {
		s.takeAnswer(w, link, r)
	}
	if link.lapsed != nil && !link.owesOutcome() {
		s.linkFailed(link, link.lapsed)
	}
	s.release(link)
	s.wakeAt(link.probeAt(&s.pace))
	s.run()
}

// takeNews takes a notice of a new owner. That says nothing about its connection, and no call was forwarded for it.
func (s *Session) takeNews(hint *api.Hint) {
	if !s.closed && s.cluster.learn(hint) && !s.cluster.byID.Has(hint.Node) {
		s.refreshWithin(refreshAfterHints)
	}
	s.run()
}

// Heard is told how many bytes of an unfinished frame have come. They are a sign of life, unless they only trickle:
// a frame whose length was damaged takes in all later responses, and its checksum would not be reached for hours.
func (s *Session) Heard(now time.Duration, link *Link, bytes int) {
	s.begin(now)
	if s.closed {
		return
	}
	p := &link.probe
	p.heard()
	if p.frameGrewAt == never || bytes >= p.frameBytes+leastGrowth {
		p.frameGrewAt, p.frameBytes = s.now, bytes
	}
	if s.now-p.frameGrewAt > stuckTime {
		s.linkFailed(link, errTrickle)
	}
	s.wakeAt(link.probeAt(&s.pace))
	s.run()
}

func micros(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }

func (s *Session) takeAnswer(w *Call, link *Link, r *api.Response) {
	latest := r.Tag == w.Request.Tag
	askedAt := w.firstSentAt
	if latest {
		askedAt = w.sentAt
	}
	answer := r.GetAnswer()
	lapsed := answer.GetCause() == api.Cause_UNAUTHENTICATED
	if !lapsed {
		// A fresh sample lets ids be made, which would only age while the client is refused.
		s.stamper.sample(r.Now, askedAt, s.now)
	}
	link.probe.answeredAt = s.now

	if w.Kind == Map && answer == nil {
		answer = s.takeMap(r)
	}
	switch {
	case lapsed && s.config.RenewsToken:
		if latest && w.link == link {
			s.sendAt(w, s.now) // It waits for the next connection.
		}
	case w.Kind == Attempt && !isFinal(w, r, answer):
		if latest && w.link != nil {
			s.attemptRefused(w, r, answer)
		}
	case lapsed && w.mayApply():
		// That settles nothing, so it keeps its place in the lane, as any write whose outcome is unknown.
		s.resend(w, s.now+maxBackoff)
		if w.state == active {
			s.giveUp(w, nil, fmt.Errorf("refused as %v: %s", answer.Cause, answer.Reason))
		}
	case isFinal(w, r, answer):
		if latest && !w.awaitsEvent() {
			s.pace.measure(askedAt, s.now)
			link.probe.took = s.now - askedAt
		}
		link.throttle.answered(s.now - askedAt)
		w.lane.answered(s.now - askedAt)
		s.stamper.follow(r.Now, s.now)
		s.noteService(w, link)
		s.recall(w)
		s.resolve(w, r)
	case latest && w.link != nil:
		s.noteTrouble(link, answer)
		if w.refusals > 1 {
			s.trouble = Obstacle{s.trouble}
		}
		s.takeRefusal(w, r, answer.GetCause())
	}
}

// isFinal reports whether r ends w. What the library does not understand is not final.
func isFinal(w *Call, r *api.Response, answer *api.Answer) bool {
	switch answer.GetOutcome() {
	case api.Outcome_INVALID:
		return true
	case api.Outcome_APPLIED, api.Outcome_NOT_APPLIED, api.Outcome_EXPIRED:
		return w.Write.Seq != 0 || w.Kind == Attempt
	}
	if answer != nil {
		return w.Kind == Outcome && answer.Cause == api.Cause_STILL_OPEN
	}
	return w.Write.Seq == 0 && r.Response != nil
}

// noteService learns from a final answer that the way to it works.
func (s *Session) noteService(w *Call, link *Link) {
	s.trouble = nil
	// A node needs no peer and no disk for a map, so that says little if other calls are open.
	if w.Request.GetMap() == nil || w.Kind == Map && s.calls.inFlight() == 0 {
		s.links.served(link, s.now)
		s.pace.silences = 0
		s.budget.earn(w.Attempts > 1)
	}
}

func (s *Session) noteTrouble(link *Link, answer *api.Answer) {
	s.trouble = fmt.Errorf("%s said %v: %s", link.node.addr, answer.GetCause(), answer.GetReason())
}

// looksUp reports whether w's caller wants its outcome also after the window.
func (s *Session) looksUp(w *Call) bool {
	return w.Kind == Write || (w.Kind == Retry || w.Kind == Cancel) && !s.config.ReportExpired
}

// resolve ends w with its final answer.
func (s *Session) resolve(w *Call, r *api.Response) {
	if original := r.GetAnswer().GetOriginal(); original != nil && (s.looksUp(w) || w.Kind == Attempt) {
		// Wrong clocks have expired the id, and a look-up might come too late.
		r = r.CloneVT()
		r.Response = original.Response().Response
	}
	outcome := r.GetAnswer().GetOutcome()
	if outcome == api.Outcome_EXPIRED && s.looksUp(w) && w.state == active {
		// The look-up gets a new number, so that late answers to the write are not taken for its own.
		s.forget(w, false)
		w.Kind, w.refusals, w.charged = Outcome, 0, false
		w.askAs(Outcome)
		s.start(w)
		return
	}
	s.end(w, r, nil)
	s.forget(w, outcome == api.Outcome_APPLIED || outcome == api.Outcome_NOT_APPLIED)
}
