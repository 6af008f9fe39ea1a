package machine

import "slices"

// A farewell can't be made while its shard is down, or fenced after a restore or a recovery. Other shards may serve meanwhile, and
// their writes must not wait. So until the farewell is made, the file cancels a new id of that stream in each shard before it sends
// a later write there. An older copy's search takes the cancel for a sign.

// noteFence is for an answer, or nil, that has settled nothing. Farewells are tried for as long as any shard is fenced.
func (m *Machine) noteFence(a *Answer) {
	if a == nil || a.Cause != "RESTORING" {
		return
	}
	m.fencedUnder = m.lineage
	for _, s := range m.ended {
		s.misses = 0
	}
}

// owedCancel returns a stream that needs such a cancel before l's writes leave, or nil. The cancel would be a false sign of
// that stream's unsent writes in the shard, so there is none while it has such writes, or may get them.
func (m *Machine) owedCancel(l *lane) *stream {
	if m.toldUnder == m.lineage {
		return nil
	}
	for _, s := range m.ended {
		overdue := s.toldUnder != m.lineage && (m.fencedUnder == m.lineage || s.misses >= maxMisses)
		if overdue && s.cancelledIn[l.shard] != m.lineage && s != m.own && !slices.ContainsFunc(l.writes, func(e *entry) bool { return e.stream == s }) {
			return s
		}
	}
	return nil
}

// cancelAnswered takes any final answer, or nil. If the id was superseded, a later one of the stream does the same work.
// A gateway may drop all cancels, so enough silences end it too.
func (m *Machine) cancelAnswered(f *flight, a *Answer) {
	l := f.lanes[0]
	final := a != nil && a.Outcome != "UNKNOWN" && a.Cause != "UNAUTHENTICATED"
	if final {
		l.recover()
	} else {
		m.fail(f, l, a)
	}
	if final || l.silences >= maxMisses {
		if f.ended.cancelledIn == nil {
			f.ended.cancelledIn = map[int64]string{}
		}
		f.ended.cancelledIn[l.shard] = f.call.Items[0].Lineage
	}
}
