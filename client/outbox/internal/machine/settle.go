package machine

import "slices"

var sentElsewhere = &Answer{
	Outcome: "EXPIRED",
	Reason:  "another copy of the outbox's file may have sent this write, under an id that is no longer known",
}

// isDecision reports whether a is a write's result, whatever else is known.
func isDecision(a *Answer) bool {
	return a.Outcome != "EXPIRED" && a.Cause != "NEVER_ARRIVED" && a.Cause != "SUPERSEDED" && a.Cause != "AFTER_FAILED"
}

// neverArrived reports whether e's id is dead, and hints at no other. The identities of 1.0.0 had other writes too.
func neverArrived(e *entry) bool {
	return e.answer.Cause == "NEVER_ARRIVED" || e.answer.Cause == "AFTER_FAILED" || e.answer.Cause == "SUPERSEDED" && e.Client != ""
}

// needsRecord reports whether e's answer may be outdated by an id that another copy of the file has claimed.
func needsRecord(e *entry) bool { return !isDecision(e.answer) && !neverArrived(e) }

// settle does all for l that needs no call.
func (m *Machine) settle(l *lane) {
	l.givingUp = nil
	for len(l.writes) > 0 {
		first := l.writes[0]
		switch {
		case first.result != nil:
			m.passFloor(l, 1)
			l.writes = l.writes[1:]
		case first.hasID() && first.answer != nil && isDecision(first.answer):
			m.finish(first, first.answer)
		case first.hasID():
			if !m.resolve(l) {
				return
			}
		case !first.stream.known():
			return
		case first.isListed():
			m.takeListed(l)
		case first.givenUp:
			m.finish(first, sentElsewhere)
		case m.wasFound(l):
			l.givingUp = []*entry{first}
			return
		default:
			return
		}
	}
}

func (m *Machine) finish(e *entry, result *Answer) {
	e.result = result
	m.forget(e)
	m.remember(e)
	m.changed[e.Number] = e
}

// resolve is for a lane whose first id has failed. Once all its ids have answers, each is void or ends its write, in one commit.
func (m *Machine) resolve(l *lane) bool {
	ids := l.ids()
	for _, e := range ids {
		if e.answer == nil || !e.stream.known() && (needsRecord(e) || e.answer.Outcome == "APPLIED" || e.answer.Cause == "CONDITION_FAILED") {
			return false
		}
	}
	fates := m.fatesOf(ids)
	for i, e := range ids {
		if result := fates[i].result; result != nil && result.Outcome == "EXPIRED" && !e.givenUp {
			l.givingUp = append(l.givingUp, e)
		}
	}
	if len(l.givingUp) > 0 {
		return false // Another copy of the file may have heard that these never arrived.
	}
	left := m.passFloor(l, len(ids))
	for i, e := range ids {
		if fates[i].result != nil {
			m.finish(e, fates[i].result)
		} else if m.void(e, left); fates[i].search {
			e.Lineage = ""
		}
	}
	l.writes = slices.DeleteFunc(l.writes, func(e *entry) bool { return e.result != nil })
	l.search = search{}
	return true
}

// fate is a write's result, or none if its id is void. search says that it must then be looked for above the floor.
type fate struct {
	result *Answer
	search bool
}

func (m *Machine) fatesOf(ids []*entry) []fate {
	// passed says that a later write was decided, and doubted that one may have been.
	// explained says that the file knows of a later record which passes nothing: a refusal, or an earlier write's new id.
	passed, doubted, explained := false, false, false
	for _, e := range ids {
		explained = explained || e.listedSeq > e.Seq || e.Floor > e.Seq
	}
	fates := make([]fate, len(ids))
	for i, e := range slices.Backward(ids) {
		a, f := e.answer, &fates[i]
		switch {
		case a.Cause == "CANCELLED" || a.Outcome == "INVALID":
			f.result, explained = a, true
		case !isDecision(a) && e.listedSeq > e.Seq:
		case a.Outcome == "EXPIRED":
			f.result, doubted = a, true
		case isDecision(a) || passed:
			f.result, passed = a, true
		case neverArrived(e):
			explained = explained || a.Cause == "AFTER_FAILED"
		case e.Lineage == m.lineage && !doubted: // No claim has been lost, so it has had no other id.
		case explained && !doubted:
			f.search = true
		default:
			f.result, doubted = sentElsewhere, true
		}
	}
	return fates
}

func (m *Machine) void(e *entry, left floor) {
	if e.Former == 0 && e.Lineage != "" && e.Lineage != m.lineage {
		e.Former = e.Seq
	}
	e.Void, e.Client = true, ""
	e.setFloor(left)
	e.answer, e.invalid, e.expired, e.cancelled, e.resend = nil, nil, false, false, false
	m.changed[e.Number] = e
}

// takeListed gives the writes at l's front the ids that the record has for them.
func (m *Machine) takeListed(l *lane) {
	for _, e := range l.writes {
		if e.stream != l.writes[0].stream || e.hasID() || !e.isListed() {
			break
		}
		m.takeID(e)
	}
	l.search = search{}
}

func (m *Machine) takeID(e *entry) {
	e.Seq, e.Lineage, e.Void = e.listedSeq, e.listedLineage, false
	e.Heard = e.Seq // A shard has recorded its claim, whose id is the first that it lists.
	m.raiseHigh(e.Seq)
	m.changed[e.Number] = e
}
