package sim

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// From format 10 on, a target may keep a follow-up behind a lock. To its line it is then done. It must apply, or be
// listed, once and in its turn. And follow-ups keep the order of all records of their writes.

// RecordOrder is the promise about follow-ups whose writes share a record.
const RecordOrder Property = "the follow-ups of one record's writes reach any other key in the order of those writes"

// What only the seeds with parts in format 10 reach.
const (
	FollowUpDeferred Mark = "a follow-up was kept behind a lock"
	OrderAcrossHomes Mark = "two follow-ups for one key had writes with a common record and different homes"
)

func (w *world) recordDeferred(l *ledger, e *loggedEntry, logged *entry.Write) {
	kept, err := lock.ReadDeferred(logged.Head)
	if must(err); kept == nil {
		return
	}
	var queued api.QueuedFollowUp
	must(queued.UnmarshalVT(kept.Data))
	f := w.named(queued.FollowUp)
	w.reach(FollowUpDeferred)
	w.takeFollowUp(l, e, f, queued.Client, queued.Seq)
	l.books.deferred = append(l.books.deferred, f)
}

// leaveDeferred reports whether a follow-up that applies or is refused was deferred. It must pass none that is.
func (w *world) leaveDeferred(l *ledger, f *followUp) bool {
	first := slices.IndexFunc(l.books.deferred, func(other *followUp) bool { return other.then.Key == f.then.Key })
	if first < 0 || f.part != nil {
		return false
	}
	if l.books.deferred[first] != f {
		w.violate(FollowUpOrder, "%v is done before the deferred %v", f, l.books.deferred[first])
	}
	l.books.deferred = slices.Delete(l.books.deferred, first, first+1)
	return true
}

// noteEarlier gives the follow-up of a write that applies those that it must not pass.
func (w *world) noteEarlier(f *followUp) {
	keys := []string{f.of.request.Key}
	for _, p := range f.of.request.With {
		keys = append(keys, p.Key)
	}
	for _, key := range keys {
		last, way := w.ledgerOf(key).books.lastSent, [2]string{key, f.then.Key}
		if earlier := last[way]; earlier != nil && w.ledgerOf(earlier.of.request.Key) != w.ledgerOf(f.of.request.Key) {
			w.reach(OrderAcrossHomes)
			f.earlier = append(f.earlier, earlier)
		}
		last[way] = f
	}
}

func (w *world) checkRecordOrder(f *followUp) {
	recovered := slices.ContainsFunc(w.ledgers, func(l *ledger) bool { return l.recovered })
	for _, earlier := range f.earlier {
		if earlier.done == nil && !recovered {
			w.violate(RecordOrder, "%v is done before %v", f, earlier)
		}
	}
}
