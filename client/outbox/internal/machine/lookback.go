package machine

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
)

// search is what a lane has learnt by a look-up above a floor, which any later record of the stream shows in.
type search struct {
	// stream is nil while the look-up is of the first write's former id.
	stream      *stream
	floor       int64
	lineage     string
	done, found bool
	// These are from an answer that showed no sign.
	keptFrom, claimsLost int64
	// again, unless it is 0, is the time above which a second look-up is made. A stream table that has folded the
	// stream gives a sign only to a look-up from a time, and a write without a floor has none in its first.
	again int64
	// relied is the id of another lineage that a search without a sign has relied on. It is looked up last.
	relied floor
}

// reliedOn returns that id for the first write: its floor, or else the id that has made it look young enough to be found.
func (m *Machine) reliedOn(l *lane) floor {
	e, s := l.writes[0], l.search
	id := e.floor()
	if id.seq == 0 && min(s.keptFrom, s.claimsLost) > api.MinSeq && api.IsStream([]byte(e.Stream)) {
		id = floor{e.Heard, e.Lineage}
	}
	if id.seq < api.MinSeq || id.lineage == "" || id.lineage == m.lineage {
		return floor{}
	}
	return id
}

// outOfSight reports whether e may have been sent with no claim to show for it, and too long ago for the search to find.
func (m *Machine) outOfSight(s search, e *entry) bool {
	since := e.Floor
	if e.Lineage != "" {
		since = max(since, e.Heard)
	}
	since = max(since-m.lead(), 0)
	if e.Since != 0 {
		// Only its age is taken from the device's clock, and it is no younger than an id that it has had.
		queued := m.earliest() - (m.config.Epoch + m.now - e.Since)
		since = max(since, min(queued, cmp.Or(e.Seq, queued)))
	}
	since = cmp.Or(since, e.Seq) // Older libraries noted no age beside an id.
	return since != 0 && since < s.keptFrom && since < s.claimsLost
}

// cleared reports whether the record of claims is sure to list any id that e has had.
func (m *Machine) cleared(l *lane, e *entry) bool {
	s := l.search
	return e.Lineage == m.lineage || s.done && !s.found && s.stream == e.stream && s.lineage == m.lineage && !m.outOfSight(s, e)
}

// wasFound reports whether the first write must be given up: the search has found a sign of it, or could not have.
func (m *Machine) wasFound(l *lane) bool {
	first, s := l.writes[0], l.search
	return s.stream == first.stream && first.Lineage != m.lineage && (s.found && s.floor == first.Floor || m.outOfSight(s, first))
}

// needsSearch is for a lane without ids. The look-up also shows when a dead shard is back.
func (m *Machine) needsSearch(l *lane) bool {
	first := l.writes[0]
	return !first.claimed && !first.isListed() && !m.wasFound(l) && (!m.cleared(l, first) || m.dead[l.shard])
}

// searchItem returns the next look-up of a search. One that looks for a sign has no lineage, so that the owner judges it by its records alone.
func (m *Machine) searchItem(l *lane) Item {
	first := l.writes[0]
	if first.Former != 0 && first.absentUnder != m.lineage {
		l.search = search{lineage: m.lineage}
		return Item{Number: first.Number, Client: first.Stream, Seq: first.Former}
	}
	switch s := l.search; {
	case s.done || s.stream != first.stream || s.lineage != m.lineage:
	case s.relied.seq != 0:
		return Item{Number: first.Number, Client: first.Stream, Seq: s.relied.seq, Lineage: s.relied.lineage}
	case s.again != 0:
		return Item{Number: first.Number, Client: first.Stream, Seq: s.again + 1}
	}
	l.search = search{stream: first.stream, floor: first.Floor, lineage: m.lineage}
	return Item{Number: first.Number, Client: first.Stream, Seq: max(first.Floor+1, api.MinSeq)}
}

// formerAnswered gives the first write its former id back, if that has a result. If not, none behind it has applied, as they were strict.
func formerAnswered(l *lane, a *Answer) bool {
	switch e := l.writes[0]; {
	case a.Outcome == "APPLIED" || a.Cause == "CONDITION_FAILED" || a.Cause == "CANCELLED":
		e.Seq, e.Lineage, e.Void, e.answer = e.Former, "", false, a
	case a.Outcome == "UNKNOWN" && a.Cause != "STILL_OPEN":
		return false
	default:
		e.absentUnder = l.search.lineage
	}
	return true
}

// reliedAnswered ends the search, or has it begin again from lower down. Nodes of 1.3.0 name no such place.
func (m *Machine) reliedAnswered(l *lane, a *Answer) bool {
	switch s := &l.search; {
	case a.KeptFrom == 0 && a.Outcome == "UNKNOWN" && a.Cause != "STILL_OPEN":
		return false
	case a.KeptFrom == 0 || a.KeptFrom > s.relied.seq:
		s.done = true
	default:
		m.lowerFloors(l, floor{a.KeptFrom - 1, s.relied.lineage})
		*s = search{}
	}
	return true
}

func (m *Machine) searchAnswered(l *lane, a *Answer) bool {
	s := &l.search
	switch {
	case s.stream == nil:
		return formerAnswered(l, a)
	case s.relied.seq != 0:
		return m.reliedAnswered(l, a)
	case a.Outcome == "EXPIRED":
		// An id that is forgotten or lost is never SUPERSEDED, so the owner names a later one.
		s.found, s.keptFrom, s.claimsLost = a.Position != 0, max(s.keptFrom, a.KeptFrom), max(s.claimsLost, a.ClaimsLost)
		heard := l.writes[0].Heard
		s.done = s.found || s.again != 0 || s.floor != 0 || heard == 0 || heard >= min(s.keptFrom, s.claimsLost)
		if !s.done {
			s.again = heard
		}
	case a.Cause == "NEVER_ARRIVED" || a.Cause == "STILL_OPEN" || a.Outcome == "INVALID":
		s.done = true
	case a.Outcome == "APPLIED" || a.Outcome == "NOT_APPLIED":
		s.done, s.found = true, true
	default:
		return false
	}
	if s.done && !s.found {
		s.relied = m.reliedOn(l)
		s.done = s.relied.seq == 0
	}
	// The record may list the id by now.
	s.stream.stale = s.stream.stale || s.found
	return true
}
