package machine

import "github.com/parcelwise/waybill/api"

// A search sees only the ids above a write's floor, so no copy of the file may give the write an id below that floor.
// A node may tell a time that is fast, and an id that is made from such a time is fast too. So the file keeps neither
// for a floor. It keeps only an id that the write's own shard has recorded, as the shard then refuses every lower one.
// If a restore drops that record and sets the time back, the shard's owner lowers the search (internal/engine/owner/floors.go).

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
	for _, e := range l.writes[:count] {
		m.lowerFloors(l, e)
	}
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

// lowerFloors makes e's id the floor of its lane, if the shard has evaluated e below its floor. The shard has then lost
// that floor's record. If the writes behind e kept the floor, their search would take e for a sign of them.
func (m *Machine) lowerFloors(l *lane, e *entry) {
	evaluated := e.answer != nil && (e.answer.Outcome == "APPLIED" || e.answer.Cause == "CONDITION_FAILED")
	if !evaluated || e.Seq >= e.Floor || !api.IsStream([]byte(e.Stream)) {
		return
	}
	for _, other := range l.writes {
		if other.stream == e.stream && other.Floor > e.Seq {
			other.Floor, m.changed[other.Number] = e.Seq, other
		}
	}
	delete(e.stream.floors, l.shard)
}

// lead is how far ahead of cluster time an id may be when a shard records it.
func (m *Machine) lead() int64 { return m.grace() + second }

// aboveID returns seq, or one above an earlier id if that is no lower. An id that no shard would take now has no
// record: it never arrived, or a restore has dropped it and set the time back.
func (m *Machine) aboveID(seq, earlier int64) int64 {
	if earlier < seq || m.farAhead(earlier-m.lead()) {
		return seq
	}
	// The very next ids are those that another copy of the file, or a dropped history, would have given to other writes.
	return earlier + 1 + m.latest()%second
}

// unusedSeq returns a seq above the ids that the lanes' writes have had. Each is looked up again if a restore may have
// brought it back, so no other write may get it.
func (m *Machine) unusedSeq(lanes []*lane) int64 {
	seq := m.nextSeq()
	for _, l := range lanes {
		for i := 0; i < len(l.writes) && l.writes[i].Seq != 0; i++ {
			seq = m.aboveID(seq, l.writes[i].Seq)
		}
	}
	return seq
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
