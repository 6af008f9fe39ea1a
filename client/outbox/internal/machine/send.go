package machine

import (
	"cmp"
	"slices"
)

const (
	// firstLimit is the limit after a silence. Its 8 KiB take under 2 s at 40 kbit/s.
	firstLimit = 16
	// maxItems and maxRequest are a node's limits on a batch. batchBytes is ours, which only its last write may pass.
	maxItems, maxRequest, batchBytes = 1000, 2 << 20, 128 << 10
	// maxBatches bounds the calls under way for sound lanes, and as many again for those in trouble.
	maxBatches = 4
	// A batch with its share of writes leaves further lanes to the next call, if there can be one.
	// Then one is encoded or decoded while another travels.
	batchShare = maxItems / maxBatches
)

// batch is a call for items, as it is put together.
type batch struct {
	flight
	items []Item
	bytes int64
}

func (b *batch) add(l *lane, e *entry, item Item) {
	b.items, b.entries, b.lanes = append(b.items, item), append(b.entries, e), append(b.lanes, l)
	b.bytes += e.Size
}

// send makes the calls for writes that have ids, and for those that must be looked for. While writes are held, it only looks up and cancels.
func (m *Machine) send(lanes []*lane, held bool) {
	var sound, late, troubled []*lane
	for _, l := range lanes {
		switch {
		case l.busy || !m.due(l.retryAt):
		case l.inTrouble():
			troubled = append(troubled, l)
		case l.late:
			late = append(late, l)
		default:
			sound = append(sound, l)
		}
	}
	slices.SortStableFunc(troubled, func(a, b *lane) int { return cmp.Compare(a.retryAt, b.retryAt) })
	m.sendLanes(late, false, held)
	m.sendLanes(sound, false, held)
	m.sendLanes(troubled, true, held)
}

// sendLanes gives the first lane that is left the next call, and has all others join it that need the same.
func (m *Machine) sendLanes(lanes []*lane, apart, held bool) {
	if len(lanes) == 0 {
		return
	}
	calls, lateCalls, room := 0, 0, m.limit
	for _, f := range m.flights {
		if len(f.lanes) > 0 && f.apart == apart {
			if calls++; slices.ContainsFunc(f.lanes, func(l *lane) bool { return l.late }) {
				lateCalls++
			}
			if f.kind == Send && !apart {
				room -= weightOf(f.entries)
			}
		}
	}
	if !apart && lanes[0].late {
		calls = max(calls, lateCalls+1)
	} else if !apart {
		room += m.spare
	}
	for i := 0; i < len(lanes) && calls < maxBatches; i++ {
		kind := m.nextCall(lanes[i])
		if kind == "" || kind == Send && (held || room <= 0) {
			continue
		}
		b := &batch{flight: flight{apart: apart}}
		for _, l := range lanes[i:] {
			alone := kind == Cancel || kind == Send && l.silences > 1
			if m.nextCall(l) != kind || alone && len(b.items) > 0 {
				continue
			}
			if kind == Send {
				room = m.addWrites(b, l, room)
			} else {
				m.addIDs(b, l, kind)
			}
			if alone || kind == Send && len(b.items) >= batchShare && calls+1 < maxBatches {
				break
			}
		}
		if len(b.items) > 0 {
			m.launch(Call{Kind: kind, Items: b.items}, &b.flight)
			calls++
		}
	}
}

// nextCall returns the kind of call that l needs, or "".
func (m *Machine) nextCall(l *lane) string {
	if l.busy {
		return ""
	}
	ids := l.ids()
	if len(ids) == 0 && m.needsSearch(l) {
		return Look
	}
	// Behind an id that has failed, a write must not be helped to apply.
	failed := false
	for _, e := range ids {
		switch {
		case e.answer != nil:
			failed = failed || !isDecision(e.answer)
		case e.resend:
			return Send
		case failed && brokenAt(l) == 0 || e.expired || e.Seq+m.window < m.latest():
			return Look
		case e.invalid != nil || e.Size > maxRequest:
			return Cancel
		case l.silences > 0 && l.silences%2 == 0:
			return Look // A gateway may refuse only this write, or lose its answers.
		case m.owedCancel(l) != nil:
			return Cancel
		default:
			return Send
		}
	}
	return ""
}

// brokenAt is for a lane in which an id has failed. It returns the seq before the first unanswered one, if that has the record of a refusal.
// A write that is sent behind it is refused at once, and need not wait for its window to close.
func brokenAt(l *lane) (seq int64) {
	failed := false
	for _, e := range l.writes {
		if e.answer == nil {
			if failed && seq < e.Seq {
				return seq
			}
			break
		}
		failed, seq = failed || !isDecision(e.answer), 0
		if e.Client == "" && (e.answer.Cause == "AFTER_FAILED" || e.answer.Cause == "CANCELLED" || e.cancelled) {
			seq = e.Seq
		}
	}
	return 0
}

// addWrites returns the room that is left. A lane in trouble sends only its first.
func (m *Machine) addWrites(b *batch, l *lane, room int64) int64 {
	broken := brokenAt(l)
	after := broken
	for _, e := range l.ids() {
		if e.answer != nil && (isDecision(e.answer) || after == broken) {
			continue
		}
		full := room <= 0 || len(b.items) == maxItems || b.bytes >= batchBytes || len(b.items) > 0 && e.Size >= batchBytes
		if e.resend && e.answer == nil && !full {
			e.resend = false
			b.add(l, e, e.item(0))
			return room - e.weight()
		}
		if full || e.answer != nil || e.Seq <= after || e.invalid != nil || e.expired || e.Size > maxRequest || b.apart && after != broken {
			break
		}
		b.add(l, e, e.item(after))
		room, after = room-e.weight(), e.Seq
	}
	return room
}

// addIDs is for a look-up or a cancel. Those are small, so more fit, unless they bring their writes.
func (m *Machine) addIDs(b *batch, l *lane, kind string) {
	if l.writes[0].Release != "" && b.bytes >= batchBytes {
		return
	}
	most := min(4*int(m.limit), maxItems)
	open := l.unanswered()
	if len(open) == 0 && len(b.items) < most {
		b.add(l, l.writes[0], doubted(l.writes[0], m.searchItem(l)))
	}
	if kind == Cancel && open[0].invalid == nil && open[0].Size <= maxRequest {
		b.ended = m.owedCancel(l)
		b.add(l, open[0], Item{Number: open[0].Number, Client: b.ended.name, Seq: m.nextSeq(), Lineage: m.lineage})
		return
	}
	for i, e := range open {
		if len(b.items) == most || i > 0 && (b.apart || kind == Cancel) {
			break
		}
		b.add(l, e, e.item(0))
	}
}
