package machine

import "github.com/parcelwise/waybill/api"

// A search sees only the ids above a write's floor, so no copy of the file may give the write an id below that floor.
// A node may tell a time that is fast, and an id that is made from such a time is fast too. So the file keeps neither
// for a floor. It keeps only an id that the write's own shard has recorded, as the shard then refuses every lower one.

// recordedSeq returns the seq of e's id if its shard has recorded that id, or has passed it. Otherwise it returns 0.
func (e *entry) recordedSeq() int64 {
	if e.answer == nil || e.answer.Cause == "NEVER_ARRIVED" || e.answer.Outcome == "INVALID" && !e.cancelled {
		return 0
	}
	return e.Seq
}

// olderFloor returns the floor that e's id stands for, if its stream has no mark and so is that of 1.3.0 or an earlier library.
// Those did not raise the floor of a write that had an id, so the stream's own records may lie between the two.
func (m *Machine) olderFloor(e *entry) int64 {
	if api.IsStream([]byte(e.Stream)) || m.farAhead(e.Seq) {
		return 0
	}
	return e.Seq
}

// passFloor is for the first count writes of l, which have ended or are about to become void. It returns the floor
// that they leave to their stream's later writes in that shard, and gives that floor to the next one.
func (m *Machine) passFloor(l *lane, count int) int64 {
	s := l.writes[0].stream
	floor := s.floors[l.shard]
	for _, e := range l.writes[:count] {
		floor, m.recorded = max(floor, e.Floor, e.recordedSeq(), m.olderFloor(e)), max(m.recorded, e.recordedSeq())
	}
	if s == m.own {
		s.floors[l.shard] = floor
	}
	if count < len(l.writes) && l.writes[count].stream == s && floor > l.writes[count].Floor {
		next := l.writes[count]
		next.Floor, m.changed[next.Number] = floor, next
	}
	return floor
}

// lead is how far ahead of cluster time an id may be when a shard records it.
func (m *Machine) lead() int64 { return m.grace() + second }

// aboveFloor returns seq, or what follows e's floor if that is no lower. A floor that no shard would take now is from
// before a restore that has set the time back, and has dropped its record.
func (m *Machine) aboveFloor(seq int64, e *entry) int64 {
	if m.farAhead(e.Floor - m.lead()) {
		return seq
	}
	return max(seq, e.Floor+1)
}

// noteStepBack follows each time that is told. If that time is far behind the ids that were given, new writes start
// another stream, so that none gets an id which an earlier write has had.
func (m *Machine) noteStepBack() {
	if m.farAhead(m.high) {
		m.own = m.newStream()
	}
	if m.farAhead(m.recorded) {
		m.recorded = 0
	}
}

// Heard returns the highest id that the file knows a shard to have recorded. The driver saves it with each commit.
func (m *Machine) Heard() int64 { return m.recorded }
