package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/parcelwise/waybill/api"
)

// An expire changes no field. So the ledger sets it aside, and with it the reads that miss a record which may have expired.
// Whether a record went in time is not checked, as a trace does not show what puts a deadline off.

// expiresEarlyBy is how long before its deadline a record may go.
const expiresEarlyBy = time.Second

// setLifeAside takes any expire out of w's operations and results.
func (w *write) setLifeAside() {
	ops := w.ops()
	if w.setsLife = slices.ContainsFunc(ops, func(op *api.Op) bool { return op.GetExpire() != nil }); !w.setsLife {
		return
	}
	results := w.results[:0:0]
	for i, op := range ops {
		if expire := op.GetExpire(); expire != nil {
			w.life = time.Duration(expire.TtlSeconds) * time.Second
			continue
		}
		if w.fieldOps = append(w.fieldOps, op); w.results != nil {
			results = append(results, w.results[i])
		}
	}
	w.results = results
}

// soonestEnd returns the earliest time at which the record may have expired, and by which write.
func (l *ledger) soonestEnd() (end micros, by *write) {
	renewals := slices.DeleteFunc(slices.Clone(l.writes), func(w *write) bool { return !w.setsLife || w.fate != applied })
	slices.SortFunc(renewals, func(x, y *write) int { return cmp.Compare(x.sent, y.sent) })
	end = never
	for _, w := range l.writes {
		if w.life == 0 || w.fate == refused {
			continue
		}
		due := w.sent + span(w.life-expiresEarlyBy)
		later := renewals[sort.Search(len(renewals), func(i int) bool { return renewals[i].sent > w.settled }):]
		if due < end && !slices.ContainsFunc(later, func(next *write) bool { return next.settled < due }) {
			end, by = due, w
		}
	}
	return end, by
}

// allowExpiry drops the reads that an expiry explains. It reports false if a write may have begun the record anew.
func (a *auditor) allowExpiry(l *ledger) (checkable bool) {
	end, by := l.soonestEnd()
	if end > l.lastSeen {
		return true
	}
	if slices.ContainsFunc(l.writes, func(w *write) bool { return w != by && w.fate != refused && w.settled >= end }) {
		a.counts.Reborn++
		return false
	}
	expired := func(x *exchange) bool { return x.Response.GetNotFound() != nil && at(x.Received) >= end }
	all := slices.Concat(l.reads, l.pages)
	var gone *exchange
	for _, x := range all {
		if expired(x) && maxStale(x) == 0 && at(x.Sent) > by.settled && (gone == nil || x.Received.Before(gone.Received)) {
			gone = x
		}
	}
	for _, x := range all {
		if gone != nil && x.Response.GetNotFound() == nil && x.Sent.After(gone.Received) {
			a.broke(freshness(x), shown(gone, x), "%s came back after it had expired", l.key)
		}
	}
	l.reads, l.pages, l.expired = slices.DeleteFunc(l.reads, expired), slices.DeleteFunc(l.pages, expired), gone != nil
	return true
}
