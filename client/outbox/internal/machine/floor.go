package machine

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
)

// A search sees only the ids above a write's floor, so no copy of the file may give the write an id below that floor.
// A node may tell a time that is fast, and an id that is made from such a time is fast too. So the file keeps neither
// for a floor. It keeps only an id that the write's own shard has recorded, as the shard then refuses every lower one.
//
// A restore or a recovery may drop that record, and set the time back. So a floor keeps its id's lineage. Under another
// lineage the id is looked up, and the owner says where the search must begin (internal/engine/owner/floors.go).

// floor is an id of a stream. It has no lineage if the stream has no mark, as no owner would lower it.
type floor struct {
	seq     int64
	lineage string
}

func (f floor) raised(to floor) floor {
	if to.seq > f.seq {
		return to
	}
	return f
}

func (e *entry) floor() floor     { return floor{e.Floor, e.FloorLineage} }
func (e *entry) setFloor(f floor) { e.Floor, e.FloorLineage = f.seq, f.lineage }

// recordedSeq returns the seq of e's id if its shard has recorded that id, or has passed it. Otherwise it returns 0.
func (e *entry) recordedSeq() int64 {
	if e.answer == nil || e.answer.Cause == "NEVER_ARRIVED" || e.answer.Outcome == "INVALID" && !e.cancelled {
		return 0
	}
	return e.Seq
}

// idAsFloor returns the floor that e's id stands for. A stream without the mark is that of 1.3.0 or an earlier library, and there any id
// does. Those did not raise the floor of a write that had an id, so the stream's own records may lie between the two.
func (m *Machine) idAsFloor(e *entry) floor {
	switch {
	case api.IsStream([]byte(e.Stream)):
		return floor{e.recordedSeq(), cmp.Or(e.Lineage, m.lineage)}
	case m.farAhead(e.Seq):
		return floor{seq: e.recordedSeq()}
	}
	return floor{seq: e.Seq}
}

// passFloor is for the first count writes of l, which have ended or are about to become void. It returns the floor
// that they leave to their stream's later writes in that shard, and gives that floor to the next one.
func (m *Machine) passFloor(l *lane, count int) floor {
	s := l.writes[0].stream
	for _, e := range l.writes[:count] {
		// A shard that evaluates a write below its floor has lost that floor's record.
		// If the writes behind it kept the floor, their search would take this write for a sign of them.
		evaluated := e.answer != nil && (e.answer.Outcome == "APPLIED" || e.answer.Cause == "CONDITION_FAILED")
		if evaluated && e.Seq < e.Floor && api.IsStream([]byte(e.Stream)) {
			m.lowerFloors(l, m.idAsFloor(e))
		}
	}
	left := s.floors[l.shard]
	for _, e := range l.writes[:count] {
		left, m.recorded = left.raised(e.floor()).raised(m.idAsFloor(e)), max(m.recorded, e.recordedSeq())
	}
	if s == m.own {
		s.floors[l.shard] = left
	}
	if count < len(l.writes) && l.writes[count].stream == s && left.seq > l.writes[count].Floor {
		next := l.writes[count]
		next.setFloor(left)
		m.changed[next.Number] = next
	}
	return left
}

// lowerFloors is for the writes of l's first stream. What they have heard from above the new floor is as doubtful as the old floor was.
func (m *Machine) lowerFloors(l *lane, to floor) {
	s := l.writes[0].stream
	for _, e := range l.writes {
		if e.stream == s && max(e.Floor, e.Heard) > to.seq {
			if e.Floor > to.seq {
				e.setFloor(to)
			}
			e.Heard, m.changed[e.Number] = min(e.Heard, to.seq), e
		}
	}
	delete(s.floors, l.shard)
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
