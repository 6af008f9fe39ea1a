package session

import (
	"cmp"
	"iter"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// Two writes that change the same shard apply in the order of their positions. Each write has one position and one set of
// records, from its call until it has a final answer. A retry inherits both, and no bound forgets them.
//
// An owner keeps that order only among the writes that have its shard as their home, which is the shard of their
// own key (lane.go). So no copy of a write is sent while an earlier one, which has another home and shares a shard with it,
// has no final answer. Lanes are sorted by position too, and so no two writes can wait for each other.

// position is where a write stands among all of its program's.
type position struct {
	// era counts identities. Those of the program's earlier runs come first.
	era uint64
	// seq is that of an id which the caller gave. For a new write it is the highest that had been made before its call.
	seq uint64
	// call counts new writes, and is 0 for an id which the caller gave.
	call uint64
}

func (p position) before(other position) bool {
	return cmp.Or(cmp.Compare(p.era, other.era), cmp.Compare(p.seq, other.seq), cmp.Compare(p.call, other.call)) < 0
}

// positionOf is for a call that is being submitted. Its lane corrects the position of an id that it knows better.
func (s *Session) positionOf(w *Call) position {
	switch {
	case w.Write.Seq == 0:
		s.calls.issued++
		return position{era: s.stamper.era, seq: s.stamper.last, call: s.calls.issued}
	case s.lanes.isOwn(w.Write.Client):
		return position{era: s.stamper.eraOf(w.Write.Client), seq: w.Write.Seq}
	default:
		return position{seq: w.Write.Seq}
	}
}

// keys yields those of the records that w changes, its own first.
func (w *Call) keys() iter.Seq[string] {
	return func(yield func(string) bool) {
		if !yield(w.Write.Key) {
			return
		}
		for _, part := range w.Write.With {
			if !yield(part.Key) {
				return
			}
		}
	}
}

// mayApply reports whether w is a write, or stands for writes that were given up.
func (w *Call) mayApply() bool { return w.isWrite() || w.state == abandoned }

// visitors has, for each lane, the writes of other lanes that have a part in its shard.
type visitors map[laneKey][]*Call

func (w *Call) laneIn(shard uint32) laneKey {
	return laneKey{stranger: w.lane.key.stranger, shard: shard}
}

func (vs visitors) visit(w *Call, shard uint32) {
	if key := w.laneIn(shard); shard != w.shard && !slices.Contains(w.visits, shard) {
		w.visits, vs[key] = append(w.visits, shard), append(vs[key], w)
	}
}

func (vs visitors) leave(w *Call) {
	for _, shard := range w.visits {
		key := w.laneIn(shard)
		if vs[key] = slices.DeleteFunc(vs[key], func(other *Call) bool { return other == w }); len(vs[key]) == 0 {
			delete(vs, key)
		}
	}
	w.visits = nil
}

// enterOrder gives w its place in every shard that it changes.
func (s *Session) enterOrder(w *Call) {
	s.lanes.join(w, s.stamper.identity)
	for _, part := range w.Write.With {
		s.visitors.visit(w, api.ShardOf(part.Key, s.cluster.shards))
	}
}

// leaveOrder wakes the writes of other lanes that wait for w.
func (s *Session) leaveOrder(w *Call) {
	s.visitors.leave(w)
	for len(w.yielding) > 0 {
		s.sendAt(w.yielding[len(w.yielding)-1], s.now)
	}
	s.lanes.leave(w)
}

// takeOver has w stand for p, which was given up and is just ahead of it in its lane. A record of w settles both.
func (s *Session) takeOver(w, p *Call) {
	w.position = p.position
	for _, shard := range p.visits {
		s.visitors.visit(w, shard)
	}
	s.forget(p, false)
}

// condense is for a write that was given up, and is not to be sent again. It becomes a cancel, which keeps
// its place. A cancel also shuts out what is ahead of it in its lane, so neighbours become one.
func (s *Session) condense(w *Call) {
	w.Kind = Cancel
	w.askAs(Cancel)
	for _, later := range []*Call{w, w.later} {
		if later == nil || later.earlier == nil || !later.isCondensed() || !later.earlier.isCondensed() {
			continue
		}
		// One that has still to wait for another lane keeps its own position, for its next retry. The program has saved it.
		if p := later.earlier; p.Write.Client == later.Write.Client && s.crossedBy(later) == nil {
			s.takeOver(later, p)
		}
	}
}

func (w *Call) isCondensed() bool { return w.Kind == Cancel && w.state == abandoned }

// crossedBy returns a write of another lane that w must wait for, or nil.
func (s *Session) crossedBy(w *Call) *Call {
	crosses := func(p *Call) bool { return p.lane != w.lane && p.mayApply() && p.position.before(w.position) }
	visitorOf := func(key laneKey) *Call {
		for _, p := range slices.Backward(s.visitors[key]) {
			if crosses(p) {
				return p
			}
		}
		return nil
	}
	if p := visitorOf(w.lane.key); p != nil {
		return p
	}
	for _, shard := range w.visits {
		if p := visitorOf(w.laneIn(shard)); p != nil {
			return p
		}
		if l := s.lanes.find(w.laneIn(shard)); l != nil {
			for p := l.last; p != nil; p = p.earlier {
				if crosses(p) {
					return p
				}
			}
		}
	}
	return nil
}

// yields reports whether w is a write that must wait for one of another lane. It has then seen to w.
func (s *Session) yields(w *Call) bool {
	if len(s.visitors) == 0 || w.lane == nil || !w.isWrite() {
		return false
	}
	p := s.crossedBy(w)
	switch {
	case p == nil:
		return false
	case w.unstamped() && p.state == abandoned && s.stamper.farAhead(p.Write.Seq, s.now):
		s.giveUp(w, nil, ErrClockAhead)
		return true
	}
	// If the caller of p has given up, p is sent again for the sake of w.
	if w.yieldTo(p); p.resting() {
		if first := p.rouse(); first != nil {
			p.behind, p = true, first
		}
		s.sendAt(p, s.now)
	}
	if s.standAside(w); w.yieldsTo.stuck() {
		s.sideline(w)
	}
	return true
}

func (w *Call) yieldTo(p *Call) {
	w.yieldsTo, p.yielding = p, append(p.yielding, w)
	p.lane.wanted++
}

// stopYielding takes w from among the writes that wait for another.
func (w *Call) stopYielding() {
	p := w.yieldsTo
	w.yieldsTo, p.yielding = nil, slices.DeleteFunc(p.yielding, func(other *Call) bool { return other == w })
	p.lane.wanted--
}

// takeTurn ends a Turn once the earlier writes have their ids. The id that is then made may be for a write with a part
// in any shard. After a restart only the seqs tell the order, so it must be the higher one.
//
// The writes of a stuck lane might not be sent for days, so they get their ids here.
func (s *Session) takeTurn(w *Call) {
	calls := &s.calls.lists[active]
	waitFor := func(p *Call) {
		w.yieldTo(p)
		s.calls.putOnBench(w)
	}
	isDue := func(p *Call) bool { return p.unstamped() && p.position.before(w.position) }
	for p := calls.last; p != nil && len(s.unsent) > 0; p = p.hooks[byState].prev {
		if isDue(p) && !p.lane.stuck {
			waitFor(p)
			return
		}
	}
	var saving *Call
	for p := calls.first; p != nil && len(s.unsent) > 0; p = calls.next(p) {
		switch {
		case !isDue(p):
		case saving != nil: // If that fails, p may have to end with it as not sent.
			waitFor(saving)
			return
		case !s.stamper.fresh(s.now):
			s.stalled.add(w, 0)
			s.refreshNow()
			return
		case !s.stamp(p):
			s.detach(p)
		}
		if p.saving {
			saving = p
		}
	}
	s.end(w, nil, nil)
	s.forget(w, false)
}

// wakeTurns has those that wait for w look again.
func (s *Session) wakeTurns(w *Call) {
	for _, later := range slices.Clone(w.yielding) {
		if later.Kind == Turn {
			s.sendAt(later, s.now)
		}
	}
}
