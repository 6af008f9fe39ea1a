package session

import (
	"slices"

	"github.com/parcelwise/waybill/api"
)

// An owner keeps a client's order only among the writes that have its shard as their home, which is the shard of
// their own key. A write with parts also changes other shards, where it could cross the client's other writes. So a
// write gets no id while an earlier one, which has another home and shares a shard with it, has no final answer.

// visitors has, by shard and oldest first, the writes in lanes that have a part there and another home.
type visitors map[uint32][]*Call

// visit lists a write that has joined its lane.
func (vs visitors) visit(w *Call, shards int) {
	for _, part := range w.Write.With {
		if shard := api.ShardOf(part.Key, shards); shard != w.shard && !slices.Contains(w.visits, shard) {
			w.visits, vs[shard] = append(w.visits, shard), append(vs[shard], w)
		}
	}
}

func (vs visitors) leave(w *Call) {
	for _, shard := range w.visits {
		if vs[shard] = slices.DeleteFunc(vs[shard], func(other *Call) bool { return other == w }); len(vs[shard]) == 0 {
			delete(vs, shard)
		}
	}
	w.visits = nil
}

// crossedBy returns a write that w, which has no id yet, must wait for. It returns nil if there is none.
func (s *Session) crossedBy(w *Call) *Call {
	// A retry that takes over from an abandoned write is a newer call than w, but its id shows that the write is older.
	crosses := func(p *Call) bool {
		return p.isWrite() && p.shard != w.shard && (p.number < w.number || p.Write.Client == s.stamper.identity)
	}
	visitorOf := func(shard uint32) *Call {
		for _, p := range slices.Backward(s.visitors[shard]) {
			if crosses(p) {
				return p
			}
		}
		return nil
	}
	if p := visitorOf(w.shard); p != nil {
		return p
	}
	for _, shard := range w.visits {
		if p := visitorOf(shard); p != nil {
			return p
		}
		if l := s.lanes.find(laneKey{shard: shard}); l != nil {
			for p := l.last; p != nil; p = p.earlier {
				if crosses(p) {
					return p
				}
			}
		}
	}
	return nil
}

// yields reports whether a write that has no id must wait for one that it could cross. It has then seen to w.
func (s *Session) yields(w *Call) bool {
	if len(s.visitors) == 0 {
		return false
	}
	p := s.crossedBy(w)
	switch {
	case p == nil:
		return false
	case p.state == abandoned && s.stamper.farAhead(p.Write.Seq, s.now):
		s.giveUp(w, nil, ErrClockAhead)
		return true
	}
	// If the caller of p has given up, p is sent again for the sake of w.
	w.yieldsTo, p.yielding = p, append(p.yielding, w)
	if p.lane.wanted++; p.resting() {
		if first := p.rouse(); first != nil {
			p.behind, p = true, first
		}
		s.sendAt(p, s.now)
	}
	if w.yieldsTo.stuck() {
		s.sideline(w)
	}
	return true
}

// stopYielding takes w from among the writes that wait for another.
func (w *Call) stopYielding() {
	p := w.yieldsTo
	w.yieldsTo, p.yielding = nil, slices.DeleteFunc(p.yielding, func(other *Call) bool { return other == w })
	p.lane.wanted--
}

// endCrossings is for a write that is about to leave its lane.
func (s *Session) endCrossings(w *Call) {
	s.visitors.leave(w)
	for len(w.yielding) > 0 {
		s.sendAt(w.yielding[len(w.yielding)-1], s.now)
	}
}
