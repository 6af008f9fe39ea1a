package machine

// firstReach is halved until the cluster keeps outcomes for so long. It then falls just short of a day, or of four.
const firstReach, leastReach = 188 * hour, 100 * millisecond

// search is what a lane has learnt by a look-up above a floor, which any later record of the stream shows in.
type search struct {
	// stream is nil while the look-up is of the first write's former id.
	stream  *stream
	floor   int64
	lineage string
	// tooOld says that outcomes are not kept as far back as the floor.
	tooOld, done, found bool
}

// cleared reports whether the record of claims is sure to list any id that e has had.
func (m *Machine) cleared(l *lane, e *entry) bool {
	s := l.search
	return e.Lineage == m.lineage || s.done && !s.found && s.stream == e.stream && s.lineage == m.lineage
}

func (m *Machine) wasFound(l *lane) bool {
	first, s := l.writes[0], l.search
	return s.found && s.stream == first.stream && s.floor == first.Floor && first.Lineage != m.lineage
}

// needsSearch is for a lane without ids. The look-up also shows when a dead shard is back.
func (m *Machine) needsSearch(l *lane) bool {
	first := l.writes[0]
	return !first.claimed && !first.isListed() && !m.wasFound(l) && (!m.cleared(l, first) || m.dead[l.shard])
}

// searchItem has no lineage, so that the owner judges it by its records alone.
func (m *Machine) searchItem(l *lane) Item {
	first, s := l.writes[0], l.search
	if first.Former != 0 && first.absentUnder != m.lineage {
		l.search = search{lineage: m.lineage}
		return Item{Number: first.Number, Client: first.Stream, Seq: first.Former}
	}
	tooOld := first.Floor == 0 || s.tooOld && s.stream == first.stream && s.floor == first.Floor
	l.search = search{stream: first.stream, floor: first.Floor, lineage: m.lineage, tooOld: tooOld}
	seq := first.Floor + 1
	if tooOld {
		seq = max(seq, m.earliest()-m.reach)
	}
	return Item{Number: first.Number, Client: first.Stream, Seq: seq}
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

func (m *Machine) searchAnswered(l *lane, seq int64, a *Answer) bool {
	s := &l.search
	switch {
	case s.stream == nil:
		return formerAnswered(l, a)
	case a.Cause == "LOST":
		// Below a recovery's fence nothing is SUPERSEDED, so the owner names a later record.
		s.done, s.found = true, a.Position != 0
	case a.Outcome == "EXPIRED":
		// The device may have slept since it asked, so what is halved is the age that the id has now.
		half := (m.latest() - seq) / 2
		progress := !s.tooOld || half >= leastReach
		s.tooOld, m.reach = true, min(m.reach, max(half, leastReach))
		return progress
	case a.Cause == "NEVER_ARRIVED" || a.Cause == "STILL_OPEN" || a.Outcome == "INVALID":
		s.done = true
	case a.Outcome == "APPLIED" || a.Outcome == "NOT_APPLIED":
		s.done, s.found = true, true
	default:
		return false
	}
	// The record may list the id by now.
	s.stream.stale = s.stream.stale || s.found
	return true
}
