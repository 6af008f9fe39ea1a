package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// A history with no event has nowhere to keep an incarnation, and a reader may not make it a place.
// So its cursor names the moment at which it was empty, and the end of every history is noted.
// If none of that name has ended since, the history that the reader finds is the first that came.

// noneEnded reports whether that is so. If it is not, or is not yet known, the read is answered or served again.
func (o *Owner) noneEnded(t *task, cursor api.Cursor) bool {
	since := max(cursor.EmptyAt, t.emptyAt)
	end := once.EndOf(t.call.Brief().Key(), t.call.History().Field)
	cameAndWent := func() *api.Answer {
		return api.Refusal(api.Cause_REPLACED, "a history has come and gone since this cursor, which is from before its first event")
	}
	switch latest, inMemory := o.recent.Latest(noteID(end)); {
	case inMemory && latest.Seq <= since, !inMemory && o.recent.Covers(since+1):
		return true
	case inMemory && latest.Entry > o.pending.applied:
		pending := o.pending.numbered(latest.Entry)
		pending.replies = append(pending.replies, reply{t, cameAndWent().Response()})
	case inMemory:
		o.answer(t, cameAndWent())
	default:
		asked := o.moment()
		o.findNote(end, since, func(noted bool) {
			switch {
			case t.answered():
			case noted:
				o.answer(t, cameAndWent())
			case since < o.applied.Times.KeptFrom:
				o.answer(t, api.Refusal(api.Cause_REPLACED,
					"the cursor is from before the history's first event, and older than outcomes are kept: a history may have come and gone since"))
			default:
				t.emptyAt = asked
				o.read(t)
			}
		})
	}
	return false
}

// hasRecentMoment reports whether a cursor that is given now would last as long as outcomes are kept.
// An idle shard's would not. The read is then served again, once the time is in the log.
func (o *Owner) hasRecentMoment(t *task) bool {
	if t.loggedTime || o.env.Policy.Has(o.moment(), o.env.Now.Cluster) {
		return true
	}
	t.loggedTime = true
	open := o.open()
	open.reads = append(open.reads, t)
	return false
}
