package session

// bench has the calls that wait for a shard without an owner. That may take days, so they hold
// a place only while they are out, and take turns at a part of the places.
type bench struct {
	// active counts them, and out those that are on a link.
	active, out int
	// line has those that wait for a seat. Those whose shard is back come first.
	line callHeap
}

// sideline follows an attempt that a node has kept in vain. No later write of w's lane can end sooner.
func (s *Session) sideline(w *Call) {
	switch {
	case s.config.MaxInFlight == 1 || !w.takesPlace(): // A program with one place may count on the order of all its calls.
	case w.lane == nil:
		s.calls.putOnBench(w)
	case !w.lane.stuck:
		w.lane.stuck = true
		for p := w.lane.last; p != nil; p = p.earlier {
			s.calls.putOnBench(p)
		}
	}
}

func (cs *calls) putOnBench(w *Call) {
	if w.benched {
		return
	}
	w.benched = true
	if w.state == active {
		cs.bench.active++
	}
	if w.link != nil {
		cs.bench.out++
	}
}

// recall is for a lane whose shard has answered.
func (s *Session) recall(l *lane) {
	l.stuck = false
	for p := l.last; p != nil; p = p.earlier {
		if p.heap == &s.calls.bench.line {
			s.sendAt(p, s.now)
		}
	}
}

func (w *Call) stuck() bool { return w.benched && (w.lane == nil || w.lane.stuck) }

// awaitSeat puts w at the end of the line, or ahead of all that are stuck.
func (s *Session) awaitSeat(w *Call) {
	if s.detach(w); w.stuck() {
		s.calls.bench.line.add(w, s.now)
	} else {
		s.calls.bench.line.add(w, 0)
	}
}

// hasSeat leaves a few places free for new calls, and half of them once calls queue.
func (s *Session) hasSeat(w *Call) bool {
	size := s.window.size(s.now)
	seats := size * 7 / 8
	if s.calls.lists[queued].size > 0 {
		seats = size / 2
	}
	return (!w.stuck() || s.calls.bench.out < seats) && s.links.placesTaken() < size
}
