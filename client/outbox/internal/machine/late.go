package machine

import "slices"

// A shard may answer late without failing. Its lane would then hold all ids and all calls, as its writes are the oldest.
// So late lanes are sent by themselves, in all calls but one, and the others may pass the limit by half. See journal/slow-shard.md.

// lateCall is how long a call may be out before its lanes are late. They stay so until a call of theirs is quicker.
const lateCall = 500 * millisecond

// shortLane is the length up to which a lane is never late. It can't hold up others for long, and each id
// beyond the limit is one more that a disaster could expire.
const shortLane = 64

func (l *lane) hasBacklog() bool { return len(l.writes) > shortLane }

// noteLate follows the count of what is used.
func (m *Machine) noteLate(lanes []*lane) {
	for _, f := range m.flights {
		if !f.apart && m.now-f.sentAt >= lateCall {
			for _, l := range f.lanes {
				l.late = l.hasBacklog()
			}
		}
	}
	m.spare = 0
	for _, l := range lanes {
		if l.late && !l.stuck && !l.isSlow() {
			m.spare += weightOf(l.unanswered())
		}
	}
	m.spare = min(m.spare, m.limit/2)
}

// spareFor returns by how much a lane may pass the limit. It is nil if its shard has no write.
func (m *Machine) spareFor(l *lane) int64 {
	if l != nil && l.late {
		return 0
	}
	return m.spare
}

// awaitLate asks for a step when a call turns late, if a lane may be waiting for its room.
func (m *Machine) awaitLate(lanes []*lane) {
	if m.used < m.limit || !slices.ContainsFunc(lanes, func(l *lane) bool { return !l.busy && !l.late && !l.inTrouble() }) {
		return
	}
	for _, f := range m.flights {
		if !f.apart && slices.ContainsFunc(f.lanes, (*lane).hasBacklog) {
			m.due(f.sentAt + lateCall)
		}
	}
}
