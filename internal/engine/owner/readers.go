package owner

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A read that waits for an event is no task, so it holds no place in admission. When its event
// comes it goes back to the router, as it would if the owner resigned, and is admitted again.
// So ten thousand readers of one event are served at the pace of any other calls.
//
// If its time runs out first, it is told what was true when it was confirmed.
//
// Admission does not see what a commit costs. So an entry visits only the readers of the
// histories that it changes, once each at most, and only if one of them has something to learn.

type reader struct {
	// call is nil once the read waits no more. It leaves the lists later.
	call  *call.Call
	until time.Duration
	seen  sight
	first uint64
	among *audience
}

// audience is the reads that wait on one history.
type audience struct {
	id historyID
	readerList
	// None waits for a position below first.
	first uint64
	// length and ended are what the entry that is being applied does to the history.
	length uint64
	ended  bool
}

// readerList is in order of arrival. Count leaves out those that wait no more.
type readerList struct {
	list  []*reader
	count int
}

func (l *readerList) add(r *reader) {
	if len(l.list) > 2*l.count {
		l.tidy()
	}
	l.list, l.count = append(l.list, r), l.count+1
}

func (l *readerList) tidy() {
	l.list = slices.DeleteFunc(l.list, func(r *reader) bool { return r.call == nil })
}

type readers struct {
	readerList
	// audiences is by record, and then by field.
	audiences map[call.KeyID]map[string]*audience
	// No read's time is up before soonest.
	soonest time.Duration
	woken   []*call.Call
}

// mayWait reports whether there is a place for one more read. One token could take them all, through several nodes.
func (env *Env) mayWait(sender call.Sender) bool {
	return !env.Limits.Reached(limit.WaitingReads, env.WaitingReads+env.WaitingElsewhere) ||
		sender != 0 && fair.MayExceed(env.Limits.Of(limit.WaitingReads), env.waitingBySender[sender], env.Waiters()+env.WaitersElsewhere)
}

// Waiters counts the names that have reads waiting at these owners.
func (env *Env) Waiters() int { return len(env.waitingBySender) }

func (env *Env) countWaiting(sender call.Sender, change int) {
	env.WaitingReads += change
	if env.waitingBySender == nil {
		env.waitingBySender = fair.Tally{}
	}
	env.waitingBySender.Add(sender, change)
}

func (o *Owner) awaitEvent(t *task, seen sight, first uint64) {
	if !o.env.mayWait(t.call.Sender) {
		o.answer(t, api.Refusal(api.Cause_OVERLOADED, "too many reads are waiting for events at the owner's node"))
		return
	}
	c, rs := o.tasks.finish(t), &o.readers
	o.tasks.served += c.Charge().Work
	a := rs.audienceOf(historyOf(c))
	r := &reader{c, c.WaitsUntil(), seen, first, a}
	rs.add(r)
	a.add(r)
	a.first, rs.soonest = min(a.first, first), min(rs.soonest, r.until)
	o.env.countWaiting(c.Sender, 1)
}

func (rs *readers) audienceOf(id historyID) *audience {
	if rs.audiences == nil {
		rs.audiences = make(map[call.KeyID]map[string]*audience)
	}
	if rs.audiences[id.key] == nil {
		rs.audiences[id.key] = make(map[string]*audience)
	}
	fields := rs.audiences[id.key]
	if fields[id.field] == nil {
		fields[id.field] = &audience{id: id, first: math.MaxUint64}
	}
	return fields[id.field]
}

// release ends a read's wait, and returns its call.
func (o *Owner) release(r *reader) *call.Call {
	c, a, rs := r.call, r.among, &o.readers
	r.call = nil
	o.env.countWaiting(c.Sender, -1)
	if a.count--; a.count == 0 {
		fields := rs.audiences[a.id.key]
		if delete(fields, a.id.field); len(fields) == 0 {
			delete(rs.audiences, a.id.key)
		}
	}
	if rs.count--; rs.count == 0 {
		rs.list, rs.audiences = nil, nil
	}
	return c
}

// wake follows an applied entry.
func (o *Owner) wake(e *batch) {
	rs := &o.readers
	var changed []*audience
	for _, l := range e.losses {
		if a := rs.audiences[l.id.key][l.id.field]; a != nil && l.loss == replaced {
			a.ended, changed = true, append(changed, a)
		}
	}
	if slices.ContainsFunc(e.changes, func(c change) bool { return c.hasEvents && rs.audiences[c.id] != nil }) {
		var write entry.Write
		for r := entry.Read(e.data); r.Next(&write); {
			fields := rs.audiences[call.IDOf(string(write.Key))]
			for _, event := range write.Events {
				if a := fields[string(event.Field)]; a != nil && event.Position >= a.first {
					a.length, changed = max(a.length, event.Position), append(changed, a)
				}
			}
		}
	}
	for _, a := range changed {
		if a.ended || a.length != 0 {
			o.wakeAudience(a)
		}
	}
}

func (o *Owner) wakeAudience(a *audience) {
	o.env.Stats.ReadersVisited += uint64(len(a.list))
	a.first = math.MaxUint64
	for _, r := range a.list {
		switch {
		case r.call == nil:
		case a.ended:
			o.readers.woken = append(o.readers.woken, o.release(r))
		case r.first <= a.length:
			r.call.Narrow(a.length - r.first + 1)
			o.readmit(o.release(r))
		default:
			a.first = min(a.first, r.first)
		}
	}
	a.tidy()
	a.length, a.ended = 0, false
}

// readmit is for a read whose events do not fit its charge. Admission must first allow for the largest page that it could get.
func (o *Owner) readmit(c *call.Call) {
	c.AllowPage()
	o.readers.woken = append(o.readers.woken, c)
}

// TakeWoken returns the reads that have something new to read. They must be submitted again.
func (o *Owner) TakeWoken() []*call.Call {
	woken := o.readers.woken
	o.readers.woken = nil
	return woken
}

func (o *Owner) takeReaders() []*call.Call {
	for _, r := range o.readers.list {
		if r.call != nil {
			o.readers.woken = append(o.readers.woken, o.release(r))
		}
	}
	return o.TakeWoken()
}

// HasReaders reports whether any read is waiting, so that Poll has work.
func (o *Owner) HasReaders() bool { return o.readers.count > 0 }

// Poll answers the reads whose time is up.
func (o *Owner) Poll() {
	now, rs := *o.env.Now, &o.readers
	if now.Mono < rs.soonest {
		return
	}
	rs.soonest = math.MaxInt64
	for _, r := range rs.list {
		switch {
		case r.call == nil:
		case now.Mono < r.until:
			rs.soonest = min(rs.soonest, r.until)
		default:
			response := o.page(r.call.History(), r.seen, r.first, nil)
			response.Now = now.Cluster
			o.release(r).Reply(response)
		}
	}
	rs.tidy()
}
