package session

import "time"

// bench has the calls that wait for a shard without an owner, or for the end of RESTORING, QUEUE_FULL or LOCKED.
// That may take days, so they hold a place only while they are out, and take turns at a part of the places.
// The writes that are beyond their lane's share, or wait for another lane, also hold a place only while they are out.
type bench struct {
	// active counts them, and out those that are on a link.
	active, out int
	// kept counts those that are not, and keep their places.
	kept int
	// line has those that wait for a seat. Those whose shard is back come first.
	line callHeap
	// unpaid has the stuck that wait for the budget. They may be thousands, so they get every other resend while others wait.
	unpaid   callHeap
	paidLast bool
	dead     map[uint32]*deadShard
}

// deadShard is to reads what a stuck lane is to writes. It lasts until the shard answers, or no read waits for it.
type deadShard struct {
	reads int
	// triedAt is their place in the line. So the shard gets its turn even if each read gives up sooner.
	triedAt time.Duration
	// One read, the scout, asks for all, so that shards take turns and not calls. The others are in behind.
	scout  *Call
	behind callHeap
}

// holdsBack reports whether w, a read that is about to be sent, must leave that to its shard's scout.
func (b *bench) holdsBack(w *Call) bool {
	if w.dead == nil || b.dead[w.shard] != w.dead {
		return false
	}
	if w.dead.scout == nil {
		w.dead.scout = w
	} else if w.dead.scout != w {
		w.dead.behind.add(w, 0)
	}
	return w.dead.scout != w
}

// sideline follows a refusal that is likely to last. No later write of w's lane can end sooner, nor any that yields to one of them.
func (s *Session) sideline(w *Call) {
	switch {
	case s.config.MaxInFlight == 1 || !w.takesPlace(): // A program with one place may count on the order of all its calls.
	case w.lane == nil:
		s.calls.putOnBench(w)
	case !w.lane.stuck:
		w.lane.stuck = true
		for p := w.lane.last; p != nil; p = p.earlier {
			s.calls.putOnBench(p)
			s.wakeTurns(p)
			for _, later := range p.yielding {
				s.sideline(later)
			}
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

// benchIfDead is for a read that has had no refusal of its own: it is new, or the client hung up on its attempt.
func (cs *calls) benchIfDead(w *Call) {
	if w.lane == nil && w.Kind != Attempt && !w.benched && w.takesPlace() && cs.bench.dead[w.shard] != nil {
		cs.putOnBench(w)
		cs.bench.awaitOwner(w)
	}
}

// keepPlace is for a refused write whose successor is out. That holds its place until w has applied, or the node gives up on it.
// If w gave up its own, the next in the lane would take it, and the lane would wait for itself.
func (b *bench) keepPlace(w *Call) {
	if w.benched && !w.keepsPlace && w.later != nil && w.later.link != nil {
		w.keepsPlace = true
		b.kept++
	}
}

// freePlace reports whether w had kept one.
func (b *bench) freePlace(w *Call) bool {
	if w == nil || !w.keepsPlace {
		return false
	}
	w.keepsPlace = false
	b.kept--
	return true
}

func (b *bench) seated() int { return b.out + b.kept }

// awaitOwner is for a benched call without a lane, whose shard has no owner.
func (b *bench) awaitOwner(w *Call) {
	if w.dead != nil && w.dead == b.dead[w.shard] {
		return
	}
	b.leaveShard(w)
	if b.dead[w.shard] == nil {
		b.dead[w.shard] = &deadShard{triedAt: w.sentAt}
	}
	w.dead = b.dead[w.shard]
	w.dead.reads++
}

func (b *bench) leaveShard(w *Call) {
	if w.dead == nil {
		return
	}
	if w.dead.reads--; w.dead.reads == 0 && b.dead[w.shard] == w.dead {
		delete(b.dead, w.shard)
	}
	if w.dead.scout == w {
		if w.dead.scout = w.dead.behind.first(); w.dead.scout != nil {
			b.line.add(w.dead.behind.take(), w.dead.triedAt)
		}
	}
	w.dead = nil
}

// recall follows w's final answer, which shows that its shard serves.
func (s *Session) recall(w *Call) {
	b, l := &s.calls.bench, w.lane
	if dead := b.dead[w.shard]; dead != nil && w.Request.GetMap() == nil {
		delete(b.dead, w.shard)
		for dead.behind.first() != nil {
			b.line.add(dead.behind.take(), 0)
		}
	}
	if l == nil || !l.stuck {
		return
	}
	l.stuck = false
	for p := l.last; p != nil; p = p.earlier {
		if p.heap == &b.line || p.heap == &b.unpaid {
			s.sendAt(p, s.now)
		}
	}
}

func (w *Call) stuck() bool { return w.benched && (w.lane == nil || w.lane.stuck) }

// awaitSeat puts w at the end of the line, or ahead of all that are stuck.
func (s *Session) awaitSeat(w *Call) {
	s.detach(w)
	switch line := &s.calls.bench.line; {
	case w.dead != nil:
		line.add(w, w.dead.triedAt)
	case w.stuck():
		line.add(w, s.now)
	default:
		line.add(w, 0)
	}
}

// nextUnpaid returns the calls whose turn it is at the budget.
func (s *Session) nextUnpaid() *callHeap {
	if b := &s.calls.bench; b.unpaid.first() != nil && (!b.paidLast || s.unpaid.first() == nil) {
		return &b.unpaid
	}
	return &s.unpaid
}

// hasSeat leaves a few places free for new calls, and half of them once calls queue.
func (s *Session) hasSeat(w *Call) bool {
	size := s.window.size(s.now)
	seats := size * 7 / 8
	if s.calls.lists[queued].size > 0 {
		seats = size / 2
	}
	return (!w.stuck() || s.calls.bench.seated() < seats) && s.hasPlace()
}

func (s *Session) hasPlace() bool {
	return s.links.placesTaken()+s.calls.bench.kept < s.window.size(s.now)
}
