package machine

import (
	"slices"
	"strings"
)

// maxRecordCalls bounds the claims and reads under way. The files of older libraries have a stream for each write.
const maxRecordCalls = 8

// stream is what the machine knows of one record of claims. It starts out empty: if that is wrong, the first claim fails.
type stream struct {
	name string
	// claims counts those that are known, and last is the random value of the latest. A count alone would not do, as a restore repeats it.
	claims int64
	last   string
	// stale says that the record must be read before it is relied on.
	stale, busy bool
	// floors has the floor of a new write, by shard. It is kept only while the stream takes new writes.
	floors map[int64]floor
	// through is the highest number of its writes that have ended. toldUnder is the lineage of this opening's last farewell, and misses counts failed calls.
	through, misses int64
	toldUnder       string
	// toldBelow is where its next farewell goes on, if the last had no room for all, or 0.
	toldBelow int64
	// cancelledIn has, by shard, the lineage of the cancel that stands in for its farewell.
	cancelledIn map[int64]string

	claimedAt, failures, retryAt int64
	trouble                      *Answer
}

// newStream marks the name, so that shards remember the stream's highest id after they have dropped its outcomes.
func (m *Machine) newStream() *stream {
	return &stream{name: m.streamPrefix() + m.config.Tag()[1:], floors: map[int64]floor{}}
}

func (s *stream) known() bool { return !s.stale && !s.busy }

// claim makes the calls for the streams that are owed a farewell, and for those at the lanes' fronts.
func (m *Machine) claim(lanes []*lane, owed []*stream) {
	streams := slices.Clone(owed)
	lanesOf := map[*stream][]*lane{}
	for _, l := range lanes {
		s := l.writes[0].stream
		if lanesOf[s] == nil && !slices.Contains(owed, s) {
			streams = append(streams, s)
		}
		lanesOf[s] = append(lanesOf[s], l)
	}
	calls := 0
	for _, f := range m.flights {
		if f.stream != nil {
			calls++
		}
	}
	for _, s := range streams {
		if s.busy || calls == maxRecordCalls || !m.due(s.retryAt) {
			continue
		}
		if s.stale {
			// The page starts with the last claim that is known, to show that it is still there.
			s.stale = false
			m.launch(Call{Kind: Read, Stream: s.name, Position: max(s.claims, 1)}, &flight{stream: s})
		} else if slices.Contains(owed, s) {
			m.launchClaim(s, m.farewell(s), nil)
		} else if writes := givingUp(lanesOf[s]); len(writes) > 0 {
			m.claimIDs(s, lanesOf[s], writes, noMoreIDs)
		} else if writes := m.unclaimed(lanesOf[s]); len(writes) > 0 {
			m.claimIDs(s, lanesOf[s], writes, m.lineage)
		}
		if s.busy {
			calls++
		}
	}
}

func givingUp(lanes []*lane) (writes []*entry) {
	for _, l := range lanes {
		writes = append(writes, l.givingUp...)
	}
	slices.SortFunc(writes, byNumber)
	return writes[:min(len(writes), maxItems)]
}

// unclaimed returns the oldest writes of these lanes that may get ids now, as far as there is room.
func (m *Machine) unclaimed(lanes []*lane) (writes []*entry) {
	room := m.limit - m.used
	if room+m.spare <= 0 || m.inLastMoments() {
		return nil
	}
	for _, l := range lanes {
		count := len(l.ids())
		if count == len(l.writes) || count == 0 && l.busy || !m.takesIDs(l) {
			continue
		}
		for _, e := range l.writes[count:min(count+int(max(room+m.spareFor(l), 0)), len(l.writes))] {
			if e.stream != l.writes[0].stream || e.hasID() || e.isListed() || e.givenUp || !m.cleared(l, e) || m.wouldCross(e) {
				break
			}
			writes = append(writes, e)
		}
	}
	slices.SortFunc(writes, byNumber)
	fitting := writes[:0]
	for _, e := range writes {
		if room+m.spareFor(m.lanes[e.home]) > 0 {
			fitting, room = append(fitting, e), room-e.weight()
		}
	}
	return fitting
}

func (m *Machine) claimIDs(s *stream, lanes []*lane, writes []*entry, lineage string) {
	seq, numbers := m.unusedSeq(lanes), make([]int64, len(writes))
	for i, e := range writes {
		seq, numbers[i] = m.aboveID(seq, e.Floor), e.Number
	}
	seq++ // A search must not ask for this very id: if its record says LOST, that would pass for no sign.
	m.high = seq + int64(len(writes)) - 1
	m.used += weightOf(writes)
	s.claimedAt = m.now
	m.launchClaim(s, claim{seq: seq, lineage: lineage, numbers: numbers}, writes)
}

// launchClaim sends the claim under an identity of its own, as it would shut out the stream's writes to the record's shard.
func (m *Machine) launchClaim(s *stream, c claim, writes []*entry) {
	c.tag = m.config.Tag()
	m.launch(Call{
		Kind: Claim, Stream: s.name, Client: s.name[:strings.LastIndex(s.name, "/")+1] + c.tag, Seq: c.seq, Lineage: m.lineage,
		From: s.last, To: c.tag, Event: c.String(),
	}, &flight{stream: s, entries: writes})
}

func (m *Machine) claimAnswered(f *flight, a *Answer) {
	s := f.stream
	if a == nil || a.Outcome != "APPLIED" {
		m.streamFailed(f, a)
		return
	}
	m.learn(s, f.call.Event)
	if len(f.entries) == 0 {
		m.farewellMade(s, parseClaim(f.call.Event))
	}
	// A lane whose ids have failed meanwhile takes these in their turn.
	for _, l := range m.lanes {
		if l.writes[0].stream != s || len(l.ids()) == 0 || slices.ContainsFunc(l.ids(), (*entry).isListed) {
			continue
		}
		for _, e := range l.writes[len(l.ids()):] {
			if e.stream != s || e.hasID() || e.listedSeq < f.call.Seq || e.listedSeq >= f.call.Seq+int64(len(f.entries)) {
				break
			}
			m.takeID(e)
		}
	}
}

func (m *Machine) readAnswered(f *flight, r *Reply, refusal *Answer) {
	s := f.stream
	if r == nil || r.Refusal != nil {
		m.streamFailed(f, refusal)
		return
	}
	events := r.Events
	if s.claims > 0 && (len(events) == 0 || parseClaim(events[0]).tag != s.last) {
		s.claims, s.last, s.stale = 0, "", true // A recovery or a restore has lost it.
		return
	} else if s.claims > 0 {
		events = events[1:]
	}
	for _, event := range events {
		m.learn(s, event)
	}
	s.stale, s.trouble = s.stale || r.More, nil
}

// learn takes the stream's next claim.
func (m *Machine) learn(s *stream, event string) {
	c := parseClaim(event)
	s.claims, s.last = s.claims+1, c.tag
	s.failures, s.retryAt, s.trouble = 0, 0, nil
	if c.farewell {
		m.heedFarewell(s, c)
		return
	}
	for i, number := range c.numbers {
		switch e := m.entries[number]; {
		case e == nil || e.stream != s:
		case c.lineage == noMoreIDs:
			e.givenUp = true
		default:
			e.listedSeq, e.listedLineage = c.seq+int64(i), c.lineage
		}
	}
}

// streamFailed pauses only from the second time on, as the first claim of an opening often fails.
func (m *Machine) streamFailed(f *flight, a *Answer) {
	s := f.stream
	if a != nil && (a.Stuck || a.Cause == "RESTORING" || a.Outcome == "INVALID" && a.Cause != "UNAUTHENTICATED") {
		s.trouble = a
	}
	s.stale, s.retryAt = true, f.sentAt+m.pause(s.failures, s.trouble)
	s.failures++
	m.noteFence(a)
	if s.misses++; a != nil && a.Stuck {
		s.misses = maxMisses
	}
}
