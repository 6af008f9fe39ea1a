package machine

import (
	"cmp"
	"slices"
)

// Machine is one opening of an outbox. Only one of its methods may run at a time.
type Machine struct {
	config Config
	now    int64

	// entries has the unsettled writes, by number. lanes has the same by shard, and no lane is empty after a step.
	entries map[int64]*entry
	lanes   map[int64]*lane
	// visitors has, by shard and oldest first, the unsettled writes that have a part there and another home.
	visitors map[int64][]*entry
	// own is the stream of new writes.
	own *stream

	contact
	past
	// limit bounds the weight of unanswered ids, and used is that weight. Lanes that are not late may pass it by spare.
	limit, used, spare int64

	flights  map[int64]*flight
	lastCall int64

	// changed has the writes that the next step saves, and out is that step as it is made.
	changed map[int64]*entry
	out     Output
	// saving has the writes of the last step.
	saving []*entry
}

// New starts from the file's unsettled writes, in the order of their numbers.
func New(config Config, writes []Write) *Machine {
	m := &Machine{
		config: config, limit: min(firstLimit, config.MaxInFlight),
		entries: map[int64]*entry{}, lanes: map[int64]*lane{}, flights: map[int64]*flight{}, changed: map[int64]*entry{},
		visitors: map[int64][]*entry{}, contact: contact{shards: 1, patience: firstPatience, recorded: config.Heard},
	}
	m.own = m.newStream()
	streams := m.recall(config.Past)
	for _, w := range writes {
		if streams[w.Stream] == nil && w.Stream == "" {
			streams[w.Stream] = m.newStream()
		} else if streams[w.Stream] == nil {
			streams[w.Stream] = &stream{name: w.Stream}
		}
		e := &entry{Write: w, stream: streams[w.Stream]}
		if w.Stream == "" {
			e.Stream = e.stream.name
			m.changed[e.Number] = e
		}
		m.enqueue(e)
	}
	return m
}

// Step returns what there is to do. It follows any number of events, and the time that the last step named.
func (m *Machine) Step(now int64) Output {
	m.now, m.out = now, Output{}
	for _, e := range m.saving {
		e.isNew = false
	}
	var lanes []*lane
	if m.inTouch() {
		lanes = m.settleLanes()
		m.noteLate(lanes)
	}
	m.greet()
	if m.inTouch() {
		owed := m.owedFarewells()
		m.claim(lanes, owed)
		m.send(lanes, len(owed) > 0 && m.fencedUnder != m.lineage)
		m.awaitLate(lanes)
	}
	m.noteTrouble()

	m.saving = nil
	for _, e := range m.changed {
		m.saving = append(m.saving, e)
	}
	clear(m.changed)
	slices.SortFunc(m.saving, byNumber)
	for _, e := range m.saving {
		m.out.Saves = append(m.out.Saves, Save{Write: e.Write, Result: e.result})
	}
	return m.out
}

// Unsaved says that the last step's commit failed, and that none of its calls was made. It comes before any other event.
// The step's puts are dropped, and the next step has its other saves again.
func (m *Machine) Unsaved() {
	for _, call := range m.out.Calls {
		if f := m.land(call.ID); f.kind == Read {
			f.stream.stale = true
		}
	}
	for _, e := range m.saving {
		if !e.isNew {
			m.changed[e.Number] = e
			continue
		}
		m.forget(e)
		l := m.lanes[m.shardOf(e.Key)]
		if l.writes = slices.DeleteFunc(l.writes, func(other *entry) bool { return other == e }); len(l.writes) == 0 {
			delete(m.lanes, l.shard)
		}
		// Its number is given out again, and a copy of the file may have it all the same.
		if e.stream == m.own {
			m.own = m.newStream()
		}
	}
	m.saving, m.out = nil, Output{}
}

// settleLanes returns the lanes that still have writes, oldest first.
func (m *Machine) settleLanes() (lanes []*lane) {
	for _, l := range m.lanes {
		lanes = append(lanes, l)
	}
	slices.SortFunc(lanes, byFirstWrite)
	m.used = 0
	var troubled int64
	for _, l := range lanes {
		if !l.busy {
			m.settle(l)
		}
		if len(l.writes) == 0 {
			delete(m.lanes, l.shard)
		} else if !l.writes[0].hasID() && !m.needsSearch(l) {
			l.recover() // No call of its own is left that could show it.
		} else if !l.stuck && l.isSlow() {
			troubled += weightOf(l.unanswered())
		} else if !l.stuck {
			m.used += weightOf(l.unanswered())
		}
	}
	m.used += min(troubled, (m.limit+1)/2) // Slow shards leave the rest to the others.
	for _, f := range m.flights {
		if f.kind == Claim {
			m.used += weightOf(f.entries)
		}
	}
	lanes = slices.DeleteFunc(lanes, func(l *lane) bool { return len(l.writes) == 0 })
	slices.SortFunc(lanes, byFirstWrite)
	return lanes
}

func (m *Machine) noteTrouble() {
	if m.out.Trouble = m.refusal; m.refusal != nil {
		return
	}
	for _, l := range m.lanes {
		first := l.writes[0]
		if trouble := cmp.Or(l.trouble, first.stream.trouble); trouble != nil && (m.out.Trouble == nil || first.Number < m.out.Troubled) {
			m.out.Trouble, m.out.Troubled = trouble, first.Number
		}
	}
}

// due reports whether a time has come. If not, it asks for a step then.
func (m *Machine) due(at int64) bool {
	if at > m.now && (m.out.WakeAt == 0 || at < m.out.WakeAt) {
		m.out.WakeAt = at
	}
	return at <= m.now
}

// pause is the wait after so many failures in a row. It is longer for what only a person can mend.
func (m *Machine) pause(failures int64, why *Answer) int64 {
	if failures == 0 {
		return 0
	}
	longest := int64(2 * second)
	if why != nil && why.Outcome != "UNKNOWN" {
		longest = 30 * second
	}
	return min(250*millisecond<<min(failures-1, 7), longest) * m.config.Jitter / 1000
}

func byNumber(a, b *entry) int { return cmp.Compare(a.Number, b.Number) }

func byFirstWrite(a, b *lane) int { return byNumber(a.writes[0], b.writes[0]) }
