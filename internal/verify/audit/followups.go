package audit

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// A follow-up has no results, so it is known by its events, which bear its write's id, and by the sums
// in its record. The final reads must come after all follow-ups have had time to land.

// dealFollowUps gives each key that x has follow-ups for a copy of x that is turned round: it is a write
// to that key with no operations, whose one follow-up has the source's key and the operations.
func (a *auditor) dealFollowUps(x *exchange) {
	w := x.Request.GetWrite()
	for i, f := range w.GetThen() {
		turned := *x
		turned.Request = &api.Request{Tag: uint64(i), Request: &api.Request_Write{Write: &api.WriteRequest{
			Client: w.Client, Seq: w.Seq, Key: f.Key, Then: []*api.FollowUp{{Key: w.Key, Ops: f.Ops}},
		}}}
		a.scratch = trace.AppendExchange(a.scratch[:0], &turned)
		a.byKey.add(f.Key, a.scratch)
	}
}

func isFollowUp(x *exchange) bool {
	w := x.Request.GetWrite()
	return len(w.GetThen()) > 0 && len(w.Ops) == 0
}

// owing is what one write's follow-ups have for one key. Only answers to the write itself tell its fate here.
type owing struct {
	shown         *exchange
	source        uint32
	fate          fate
	sent, settled micros
	// ops are by the follow-up's place in its write.
	ops map[uint64][]*api.Op
}

func (o *owing) changes(name fieldName) (sum int64) {
	for _, ops := range o.ops {
		for _, op := range ops {
			if changed, s := stepOf(op, nil); changed == name {
				sum += s.change
			}
		}
	}
	return sum
}

func (a *auditor) owings(l *ledger) map[id]*owing {
	all := map[id]*owing{}
	for _, x := range l.followUps {
		w := x.Request.GetWrite()
		if outcomeOf(x) == api.Outcome_INVALID && x.Attempts <= 1 {
			continue
		}
		o := all[id{w.Client, w.Seq}]
		if o == nil {
			o = &owing{shown: x, sent: never, settled: never, ops: map[uint64][]*api.Op{}}
			o.source = api.ShardOf(w.Then[0].Key, max(a.header.Shards, 1))
			all[id{w.Client, w.Seq}] = o
		}
		o.ops[x.Request.Tag], o.sent = w.Then[0].Ops, min(o.sent, at(x.Sent))
		if o.fate == open && settles(outcomeOf(x)) {
			o.shown, o.settled, o.fate = x, at(x.Received), applied
			if outcomeOf(x) == api.Outcome_NOT_APPLIED {
				o.fate = refused
			}
		}
	}
	return all
}

// checkFollowUps checks a key that only follow-ups write.
func (a *auditor) checkFollowUps(l *ledger) {
	owings := a.owings(l)
	for _, o := range owings {
		for _, ops := range o.ops {
			for _, op := range ops {
				if op.GetAdd() != nil || op.GetAppend() != nil {
					name, _ := stepOf(op, nil)
					l.field(name.kind, name.name)
				}
			}
		}
	}
	l.addSightings()
	for _, f := range l.fields {
		if f.kind == history {
			a.checkFollowUpEvents(l, f, owings)
		}
	}
	for _, x := range l.reads {
		if x.Kind == trace.Final {
			a.checkConserved(l, x, owings)
		}
	}
}

// checkConserved demands in each field all that applied writes have for it, and nothing that no open one could explain.
func (a *auditor) checkConserved(l *ledger, final *exchange, owings map[id]*owing) {
	for _, f := range l.fields {
		var least, most int64
		for _, o := range owings {
			switch change := o.changes(f.fieldName); o.fate {
			case applied:
				least, most = least+change, most+change
			case open:
				least, most = least+min(change, 0), most+max(change, 0)
			}
		}
		if got := f.in(final.Response.GetRecord()); got.number < least || got.number > most || got.state != "" {
			a.broke(FollowUpsOnce, shown(final), "%v is %s in the end, and its follow-ups come to between %d and %d", f, f.show(got), least, most)
		}
	}
	for _, o := range owings {
		if o.fate != open {
			a.tested(FollowUpsOnce, o.sent, at(final.Sent))
		}
	}
}

// checkFollowUpEvents goes through a history for as far as it was read without a gap.
func (a *auditor) checkFollowUpEvents(l *ledger, f *field, owings map[id]*owing) {
	events, whole := map[uint64]*api.Event{}, false
	for _, x := range l.pages {
		if x.Request.GetHistory().Field != f.name {
			continue
		}
		for _, e := range x.Response.GetHistory().GetEvents() {
			events[e.Position] = e
		}
		whole = whole || x.Kind == trace.Final && x.Response.GetHistory().GetNext() == 0
	}
	seen := map[*owing]int64{}
	// lastSent has, by source, the write that was sent last among those of the events so far.
	lastSent := map[uint32]*owing{}
	position := uint64(1)
	for ; events[position] != nil; position++ {
		e := events[position]
		o := owings[id{e.Client, e.Seq}]
		if o == nil {
			a.broke(FollowUpsOnce, nil, "event %d in %v is of (%s, %d), which has no follow-up for it", position, f, e.Client, e.Seq)
			continue
		}
		if seen[o]++; o.fate == refused || seen[o] > o.changes(f.fieldName) {
			a.broke(FollowUpsOnce, shown(o.shown), "event %d in %v is one too many for (%s, %d)", position, f, e.Client, e.Seq)
		}
		switch earlier := lastSent[o.source]; {
		case earlier == nil || a.header.Shards == 0:
		case o.settled < earlier.sent:
			a.broke(FollowUpOrder, shown(o.shown, earlier.shown), "event %d in %v comes after that of a later write to its shard", position, f)
		case earlier.settled < o.sent:
			a.tested(FollowUpOrder, earlier.sent, at(o.shown.Received))
		}
		if lastSent[o.source] == nil || o.sent > lastSent[o.source].sent {
			lastSent[o.source] = o
		}
	}
	if !whole || int(position-1) != len(events) {
		return
	}
	for _, o := range owings {
		if o.fate == applied && seen[o] < o.changes(f.fieldName) {
			a.broke(FollowUpsOnce, shown(o.shown), "%v lacks an event of this write's follow-up in the end", f)
		}
	}
}
