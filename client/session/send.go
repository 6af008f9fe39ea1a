package session

import "time"

// shortPause is the wait for what gives no sign when it is over, such as a full connection.
const shortPause = 25 * time.Millisecond

// sendNext does one piece of what can be done now, oldest calls first, and reports whether there was any.
func (s *Session) sendNext() bool {
	if w := s.timed.first(); w != nil && w.due <= s.now {
		s.sendFrom(s.timed.take())
		return true
	}
	if unpaid := s.nextUnpaid(); unpaid.first() != nil && s.budget.spend(s.now) {
		w := unpaid.take()
		w.charged, s.calls.bench.paidLast = false, unpaid != &s.unpaid
		s.sendFrom(w)
		return true
	}
	if w := s.calls.bench.line.first(); w != nil && s.hasSeat(w) {
		s.sendFrom(s.calls.bench.line.take())
		return true
	}
	return s.admit()
}

// detach takes w from wherever it is. A late answer is still welcome.
func (s *Session) detach(w *Call) {
	switch {
	case w.link != nil:
		w.link.out.remove(w)
		if w.lane != nil {
			w.lane.out--
		}
		if !w.takesPlace() {
			w.link.placeless--
		}
		if w.benched {
			s.calls.bench.out--
		}
		s.calls.bench.freePlace(w.earlier)
	case w.heap != nil:
		w.heap.remove(w)
	case w.yieldsTo != nil:
		w.stopYielding()
	}
	w.link, w.behind = nil, false
}

func (s *Session) sendAt(w *Call, due time.Duration) {
	s.detach(w)
	s.timed.add(w, due)
}

// unstall is for when a connection or the time may have come, or another dial is allowed.
func (s *Session) unstall() {
	// With no connection, all that any call could do is dial. A hub server has hundreds, and comes here after each failure.
	if !s.Connected() && s.stalled.first() != nil && s.calls.lists[active].size > 0 {
		s.wakeAt(s.links.dialAnother(s.cluster.nodes, s.now))
		return
	}
	for s.stalled.first() != nil {
		s.timed.add(s.stalled.take(), s.now)
	}
}

// sendFrom sends w if it can, and then the writes that waited behind it.
func (s *Session) sendFrom(w *Call) {
	for s.send(w) && w.later != nil && w.later.behind {
		w = w.later
		w.behind = false
	}
}

// send makes an attempt at w, or else puts it where it waits for what stands in its way.
func (s *Session) send(w *Call) bool {
	if w.Kind == Attempt && s.now > w.lastSend {
		s.giveUp(w, nil, errTooLate)
		return false
	}
	if w.Kind == Turn {
		s.takeTurn(w)
		return false
	}
	if !s.isNext(w) || s.yields(w) || s.exceedsShare(w) {
		s.calls.bench.freePlace(w)
		return false
	}
	if s.calls.benchIfDead(w); s.calls.bench.holdsBack(w) {
		return false
	}
	if w.charged {
		unpaid := &s.unpaid
		if w.stuck() {
			unpaid = &s.calls.bench.unpaid
		}
		unpaid.add(w, s.now) // In turn, or old calls to a dead shard would take every token.
		return false
	}
	if kept := s.calls.bench.freePlace(w); w.benched && !(kept && s.hasPlace()) && !s.hasSeat(w) {
		s.awaitSeat(w)
		return false
	}
	if w.unstamped() && !s.stamper.fresh(s.now) {
		s.stalled.add(w, 0)
		s.refreshNow()
		return false
	}
	switch link := s.pick(w); {
	case link == nil && w.Kind == Attempt && w.lastSend != never:
		s.sendAt(w, s.now+4*shortPause) // It must end in time.
	case link == nil:
		s.stalled.add(w, 0)
	case link.lapsed != nil:
		// It must be watched, also if all that it owed has been given up.
		link.probe.asked(s.now)
		s.wakeAt(link.probeAt(&s.pace))
		s.sendAt(w, s.now+shortPause)
	case w.Kind != Cancel && w.earlier != nil && w.earlier.link != link:
		// By another way it might arrive first, be refused for that, and go to the back.
		w.behind = true
	case s.throttled(link) && w.takesPlace():
		link.throttle.held.add(w, 0)
		s.awaitRegrowth(&link.throttle)
	case link.conn.Full(), w.Kind == Retry && s.links.out()-s.calls.waiting[active] >= s.window.size(s.now),
		s.calls.bench.seated() > 0 && w.takesPlace() && !s.hasPlace():
		s.sendAt(w, s.now+shortPause)
	case w.unstamped() && !s.stamp(w):
	default:
		s.transmit(w, link)
		return true
	}
	return false
}

// isNext reports whether w may be sent now, as far as its lane goes. If not, it has seen to w.
func (s *Session) isNext(w *Call) bool {
	p := w.earlier
	switch {
	case w.state == abandoned && w.lane.wanted == 0:
		w.rest()
	case w.Kind == Cancel && w.hasWantedPredecessor():
		s.sendAt(w, s.now+shortPause)
	case w.isWrite() && w.Attempts > 0 && p != nil && p.link != nil && w.lane.first.link == nil:
		// Its predecessor can only be waiting at the owner. Such runs would take turns at the budget with the first write, which alone earns any.
		w.behind = true
	case w.Kind == Cancel, p == nil, p.link != nil && w.lane.first.Write.Client == w.client(s.stamper.identity):
		return true
	case w.state == active && p.state == abandoned && s.stamper.farAhead(p.Write.Seq, s.now):
		s.giveUp(w, nil, ErrClockAhead)
	default:
		// The owner could only hold w, so it waits here.
		w.behind = true
		if first := w.rouse(); first != nil {
			s.sendAt(first, s.now)
		}
	}
	return false
}

// pick returns the connection for w's next attempt, or nil if w must wait for one.
func (s *Session) pick(w *Call) *Link {
	if owner := s.cluster.owner(w.shard); owner != nil && owner != w.avoid && w.Kind != Map && !w.mayBeStale() {
		if owner.link != nil {
			return s.emptiest(owner, w)
		}
		s.links.dialOwner(owner, s.now)
	}
	if p := w.earlier; p != nil && p.link != nil && p.link.node != w.avoid {
		return p.link
	}
	home := s.links.home
	link, again := s.links.forwarder(s.cluster.nodes, w.avoid, s.now)
	if s.links.home != home {
		s.lookAround()
	}
	s.wakeAt(again)
	return link
}

func (s *Session) transmit(w *Call, link *Link) {
	if w.isWrite() {
		w.Write.After = w.After()
	}
	if w.Attempts == 0 {
		w.firstSentAt = s.now
		s.unsent.remove(w)
	}
	w.Attempts++
	w.Request.Tag = w.tag()
	w.link, w.sentAt = link, s.now
	link.out.push(w)
	if w.lane != nil {
		w.lane.out++
	}
	if !w.takesPlace() {
		link.placeless++
	}
	if w.benched {
		s.calls.bench.out++
	}
	if w.dead != nil {
		w.dead.triedAt = s.now
	}
	link.probe.asked(s.now)
	s.wakeAt(link.probeAt(&s.pace))
	s.dispatch(w, link)
}
