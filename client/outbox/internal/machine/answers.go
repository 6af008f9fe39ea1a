package machine

import "slices"

// The limit grows while batches are answered within the one time, and halves if they take the other.
const quickBatch, slowBatch = 2 * second, 4 * second

// maxResends bounds the tries for the values of a write's parts, as a gateway may lose every answer to that write.
const maxResends = 3

// silent is the trouble of a lane whose look-ups are answered, and whose write is not.
var silent = &Answer{Outcome: "UNKNOWN", Cause: "UNREACHABLE", Reason: "the cluster is in reach, but this write gets no answer: a gateway may refuse it"}

var oversize = &Answer{Outcome: "INVALID", Cause: "TOO_LARGE", Reason: "the write is larger than any request that a node takes"}

// itemsAnswered lets each lane go by the first of its items that the call has left where it was.
func (m *Machine) itemsAnswered(f *flight, answers []*Answer) {
	if f.ended != nil {
		m.cancelAnswered(f, answers[0])
		return
	}
	answered, failed := int64(0), false
	for i, e := range f.entries {
		l, a := f.lanes[i], answers[i]
		first := i == 0 || l != f.lanes[i-1]
		if first {
			failed, l.late = false, l.hasBacklog() && m.now-f.sentAt >= lateCall
		}
		switch {
		case a != nil && m.take(f, i, a):
			answered += e.weight()
			if first {
				l.recover()
				delete(m.dead, l.shard)
			}
			// Those behind a write that left no record have only waited for it.
			failed = failed || e.answer == nil
		case !failed:
			failed = true
			m.fail(f, l, a)
		}
	}
	if took := m.now - f.sentAt; took <= quickBatch {
		m.limit = max(m.limit, min(m.limit+answered, 2*m.used, m.config.MaxInFlight))
	} else if took > slowBatch && !f.apart {
		m.limit = max(m.limit/2, min(firstLimit, m.config.MaxInFlight))
	}
}

// take reports whether an item's answer has brought its write a step on.
func (m *Machine) take(f *flight, i int, a *Answer) bool {
	e := f.entries[i]
	if refusesDoubt(f.call.Items[i], a) {
		e.undoubted = true
		return true
	}
	if a.Cause == "UNAUTHENTICATED" || a.Cause == "FORBIDDEN" && !(a.OutOfScope && f.kind == Send) {
		return false
	}
	if !e.hasID() {
		return m.searchAnswered(f.lanes[i], a)
	}
	if e.Size > maxRequest {
		e.invalid = oversize
	}
	switch {
	case a.Outcome == "EXPIRED" && f.kind != Look:
		e.expired = true
	case a.Outcome == "INVALID" && f.kind == Send && a.Cause != "ID_REUSED":
		e.invalid = a // That speaks of one copy. A node of another version may have taken an earlier one.
	case e.invalid != nil && (a.Cause == "CANCELLED" || a.Cause == "NEVER_ARRIVED" && !e.invalid.OutOfScope || a.Outcome == "INVALID"):
		// A dead id does not end a write that is out of scope. A copy of the file may have given it another, under a wider token.
		e.answer, e.cancelled = e.invalid, a.Cause == "CANCELLED"
	case a.Cause == "CANCELLED" && f.kind == Look && !e.cancelled && f.lanes[i].silences == 0:
		e.cancelled, e.resend = true, true
	case a.WithoutParts && f.kind == Look && m.mayTellParts(e):
		e.resends, e.resend = e.resends+1, true
	case a.Cause == "NEVER_ARRIVED" && m.justExpired(e):
		e.expired = true
		return false
	case a.Outcome == "APPLIED" || a.Outcome == "NOT_APPLIED" || a.Outcome == "EXPIRED" || a.Outcome == "INVALID":
		e.answer, e.answeredUnder = a, m.lineage
		e.stream.stale = e.stream.stale || needsRecord(e)
	default:
		return false
	}
	return true
}

// mayTellParts reports whether another copy of e may get the values of its parts, which a token with prefixes hides from a look-up.
func (m *Machine) mayTellParts(e *entry) bool {
	return len(e.With) > 0 && e.resends < maxResends && e.invalid == nil && !e.expired && e.Seq+m.window >= m.latest()
}

// justExpired reports whether an id that was given together with e's may still apply. This file may be a copy that lacks it.
func (m *Machine) justExpired(e *entry) bool {
	return m.latest()-e.Seq > m.window && m.earliest()-e.Seq < m.window+m.grace()*8/5
}

// fail has l try again later, after an answer that settled nothing, or nil.
func (m *Machine) fail(f *flight, l *lane, a *Answer) {
	m.noteFence(a)
	switch {
	case a == nil:
		l.silences++
	case f.kind == Look && a.Cause == "STILL_OPEN" && l.silences > 0 && l.silences%2 == 0:
		l.silences++
		l.stuck, l.trouble = true, silent
	default:
		l.failures++
		if a.Stuck || slices.Contains([]string{"RESTORING", "QUEUE_FULL", "LOCKED", "CLOCK_AHEAD", "FORBIDDEN"}, a.Cause) {
			l.stuck, l.trouble = true, a
		} else if f.kind == Look && (a.Cause == "STILL_OPEN" || a.Cause == "NEVER_ARRIVED") {
			l.stuck = true // It waits for the window to close.
		}
	}
	l.retryAt = f.sentAt + m.pause(l.failures+max(l.silences-1, 0), l.trouble)
}
