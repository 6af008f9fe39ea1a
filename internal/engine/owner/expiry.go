package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A record expires by an erasure in the log, in an entry whose odometer has reached
// the record's deadline. The owner logs one when a write or a read meets such a
// record, or when its patrol finds it. Only an erasure makes a record read as gone.

const patrolPeriod = 5 * time.Second

// patrol walks through the deadlines that have passed, a page at a time.
type patrol struct {
	next    time.Duration
	after   state.Deadline
	reading bool
	// left has the keys that it has found, and had no room for.
	left []string
}

// hasExpired reports whether a record's deadline has surely passed.
func (o *Owner) hasExpired(head []byte) bool {
	return record.Marked(head) && record.Expired(head, o.times().Odometer())
}

// eraseIfExpired logs the erasure of a record whose time is up, unless the record is locked.
func (o *Owner) eraseIfExpired(h *head) {
	if o.hasExpired(h.latest) && !o.isLocked(h.id) {
		o.erase(h, record.Erasure(h.latest), record.ExpiryChange)
	}
}

// erase takes the effect of a write that has left no field, or that of an expiry. Only the latter is a change of its own.
func (o *Owner) erase(h *head, effect *record.Effect, change []byte) {
	var w entry.Write
	o.change(h, effect, &w)
	o.erasedAt, _ = o.noteWith(once.Erasures, 0, once.ErasureOf(h.key))
	o.add(&entry.Write{Key: h.key, Change: change})
}

// patrolDeadlines erases the expired records that nobody asks for.
func (o *Owner) patrolDeadlines() {
	p, page := &o.patrol, o.env.Limits.Of(limit.PatrolRecords)
	o.eraseLeft()
	if p.reading || o.env.Now.Mono < p.next || o.patrolRests() || len(o.loading) >= page {
		return
	}
	p.reading = true
	after, now := p.after, o.times().Odometer()
	var due []state.Deadline
	read := func(store state.Reader) (err error) {
		due, err = store.Due(o.shard, after, now, page)
		return err
	}
	o.scan(read, func() {
		if p.reading = false; o.env.Limits.Reached(limit.PatrolRecords, len(due)) {
			p.after = due[page-1]
		} else {
			p.after, p.next = state.Deadline{}, o.env.Now.Mono+patrolPeriod
		}
		for _, d := range due {
			p.left = append(p.left, d.Key)
		}
		o.eraseLeft()
	})
}

// patrolRests is asked before each erasure, as one logs a note for every history of its record.
func (o *Owner) patrolRests() bool { return o.env.Congested || o.env.CheckpointDue || !o.HasRoom() }

func (o *Owner) eraseLeft() {
	p := &o.patrol
	for len(p.left) > 0 && !o.patrolRests() {
		key := p.left[0]
		p.left = p.left[1:]
		// The store's list is as old as its last checkpoint, so only the head can tell.
		if head, ok := o.head(key); ok {
			o.eraseIfExpired(head)
		} else {
			o.loadHead(head, &task{})
		}
	}
	if len(p.left) == 0 {
		p.left = nil
	}
}

// eraseUnasked is for a head that has been loaded, and that no call waits for. The next walk finds what is dropped here.
func (o *Owner) eraseUnasked(h *head) {
	switch p := &o.patrol; {
	case !o.patrolRests():
		o.eraseIfExpired(h)
	case o.hasExpired(h.latest) && len(p.left) < o.env.Limits.Of(limit.PatrolRecords):
		p.left = append(p.left, string(h.key))
	}
}
