package owner

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A read that waits for an event is no task, so it holds no place in admission. When its history
// changes it goes back to the router, as it would if the owner resigned, and is admitted again.
// So ten thousand readers of one event are served at the pace of any other calls.
//
// If its time runs out first, it is told what was true when it was confirmed.

type reader struct {
	call  *call.Call
	key   call.KeyID
	field string
	until time.Duration
	seen  record.History
	first uint64
}

type readers struct {
	// waiting is in order of arrival, and keys counts them.
	waiting []reader
	keys    map[call.KeyID]int
	// No read's time is up before soonest.
	soonest time.Duration
	woken   []*call.Call
}

func (o *Owner) awaitEvent(t *task, seen record.History, first uint64) {
	if o.env.Limits.Reached(limit.WaitingReads, o.env.waitingReads) {
		o.answer(t, api.Refusal(api.Cause_OVERLOADED, "too many reads are waiting for events"))
		return
	}
	c, rs := o.tasks.finish(t), &o.readers
	o.tasks.served += c.Charge().Work
	if rs.keys == nil {
		rs.keys = make(map[call.KeyID]int)
	}
	key := c.Brief().KeyID
	rs.waiting = append(rs.waiting, reader{c, key, c.History().Field, c.WaitsUntil(), seen, first})
	rs.keys[key]++
	rs.soonest = min(rs.soonest, c.WaitsUntil())
	o.env.waitingReads++
}

// release drops the waiting reads that take has taken.
func (o *Owner) release(take func(*reader) bool) {
	rs := &o.readers
	kept := rs.waiting[:0]
	for i := range rs.waiting {
		r := &rs.waiting[i]
		if !take(r) {
			kept = append(kept, *r)
			continue
		}
		o.env.waitingReads--
		if rs.keys[r.key]--; rs.keys[r.key] == 0 {
			delete(rs.keys, r.key)
		}
	}
	rs.waiting = slices.Delete(rs.waiting, len(kept), len(rs.waiting))
	if len(kept) == 0 {
		rs.waiting, rs.keys = nil, nil
	}
}

// wake follows an applied change to a record. If the cache has lost its head, all its readers look for themselves.
func (o *Owner) wake(key call.KeyID) {
	var field string
	var now record.History
	var known bool
	o.release(func(r *reader) bool {
		if r.key != key {
			return false
		}
		if r.field != field {
			var h *head
			if h, known = o.head(r.call.Request().Key()); known {
				now = record.HistoryOf(o.appliedHead(h), r.field, o.applied.Lineage)
			}
			field = r.field
		}
		if known && now.Length == r.seen.Length && now.Incarnation == r.seen.Incarnation {
			return false
		}
		if known && now.Length >= r.first && now.Incarnation == r.seen.Incarnation {
			// Admission must allow for the largest page that each could get.
			r.call.Narrow(now.Length - r.first + 1)
		}
		o.readers.woken = append(o.readers.woken, r.call)
		return true
	})
}

// TakeWoken returns the reads that have something new to read. They must be submitted again.
func (o *Owner) TakeWoken() []*call.Call {
	woken := o.readers.woken
	o.readers.woken = nil
	return woken
}

func (o *Owner) takeReaders() []*call.Call {
	o.release(func(r *reader) bool {
		o.readers.woken = append(o.readers.woken, r.call)
		return true
	})
	return o.TakeWoken()
}

// HasReaders reports whether any read is waiting, so that Poll has work.
func (o *Owner) HasReaders() bool { return len(o.readers.waiting) > 0 }

// Poll answers the reads whose time is up.
func (o *Owner) Poll() {
	now, rs := *o.env.Now, &o.readers
	if now.Mono < rs.soonest {
		return
	}
	rs.soonest = math.MaxInt64
	o.release(func(r *reader) bool {
		if now.Mono < r.until {
			rs.soonest = min(rs.soonest, r.until)
			return false
		}
		response := o.page(r.call.History(), r.seen, r.first, nil)
		response.Now = now.Cluster
		r.call.Reply(response)
		return true
	})
}
