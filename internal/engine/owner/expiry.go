package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A record expires by an erasure in the log, in an entry whose time has reached
// the record's deadline. The owner logs one when a write or a read meets such a
// record, or when its patrol finds it. Only an erasure makes a record read as gone.

const patrolPeriod = 5 * time.Second

// patrol walks through the deadlines that have passed, a page at a time.
type patrol struct {
	next    time.Duration
	after   state.Deadline
	reading bool
}

func (o *Owner) hasExpired(head []byte) bool {
	return record.Marked(head) && record.Expired(head, o.times().Time)
}

// eraseIfExpired logs the erasure of a record whose time is up.
func (o *Owner) eraseIfExpired(h *head) {
	if o.hasExpired(h.latest) {
		o.erase(h, &record.Effect{})
	}
}

// erase takes the effect of a write that has left no field, or an empty one.
func (o *Owner) erase(h *head, effect *record.Effect) {
	o.change(h, effect)
	o.add(&entry.Write{Key: h.key})
}

// patrolDeadlines erases the expired records that nobody asks for.
func (o *Owner) patrolDeadlines() {
	p, page := &o.patrol, o.env.Limits.Of(limit.PatrolRecords)
	busy := o.env.Congested || !o.HasRoom() || len(o.loading) >= page
	if p.reading || o.env.Now.Mono < p.next || busy {
		return
	}
	p.reading = true
	after, now := p.after, o.times().Time
	var due []state.Deadline
	read := func(store state.Reader) (err error) {
		due, err = store.Due(o.shard, after, now, page)
		return err
	}
	o.load(read, func() {
		*p = patrol{next: o.env.Now.Mono + patrolPeriod}
		if o.env.Limits.Reached(limit.PatrolRecords, len(due)) {
			*p = patrol{after: due[page-1]}
		}
		// The store's list is as old as its last checkpoint, so only the head can tell.
		for _, d := range due {
			if head, ok := o.head(d.Key); ok {
				o.eraseIfExpired(head)
			} else {
				o.loadHead(head, &task{})
			}
		}
	})
}
