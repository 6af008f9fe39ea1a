package owner

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A record expires by an erasure in the log, in an entry whose time has reached
// the record's deadline. The owner logs one when a write or a read meets such a
// record, or when its patrol finds it. Only an erasure makes a record read as gone.
// It cannot be undone, so it waits for as long as that time is in doubt, and so do the record's calls.

const (
	patrolPeriod = 5 * time.Second
	// lookBack is more than a deadline takes to reach the store's list.
	lookBack = 30 * time.Second
)

// patrol walks through the deadlines that have passed, a page at a time.
type patrol struct {
	next    time.Duration
	after   state.Deadline
	reading bool
	// reached is the time up to which the last whole walk went.
	reached uint64
	// left has the keys that it has found, and had no room for.
	left []string
}

// hasExpired reports whether a record's deadline has surely passed.
func (o *Owner) hasExpired(head []byte) bool {
	return record.Marked(head) && record.Expired(head, o.due(record.DeadlineSetAt(head)))
}

func (o *Owner) due(set uint64) uint64 { return o.env.Now.Due(set, o.times().Time) }

// mayHaveExpired also holds if only a time that is in doubt says so.
func (o *Owner) mayHaveExpired(head []byte) bool {
	return record.Marked(head) && record.Expired(head, o.env.Now.Unrefuted(record.DeadlineSetAt(head), o.times().Time))
}

// readyHead erases a record that has expired, before a task writes to it. If that is in doubt, it
// answers the task and returns false: a write to the old record would be erased with it.
func (o *Owner) readyHead(t *task, h *head) bool {
	o.eraseIfExpired(h)
	if o.mayHaveExpired(h.latest) {
		o.answer(t, deadlineInDoubt())
		return false
	}
	return true
}

func deadlineInDoubt() *api.Answer {
	return api.Refusal(api.Cause_RESTORING, "the record's deadline has passed only by time that no majority of running nodes witnessed: the clocks must bear that out first")
}

// eraseIfExpired logs the erasure of a record whose time is up.
func (o *Owner) eraseIfExpired(h *head) {
	if o.hasExpired(h.latest) {
		o.erase(h, record.Erasure(h.latest))
	}
}

// erase takes the effect of a write that has left no field, or that of an expiry.
func (o *Owner) erase(h *head, effect *record.Effect) {
	var w entry.Write
	o.change(h, effect, &w)
	o.add(&entry.Write{Key: h.key, Moved: w.Moved})
}

// patrolDeadlines erases the expired records that nobody asks for.
func (o *Owner) patrolDeadlines() {
	p, page := &o.patrol, o.env.Limits.Of(limit.PatrolRecords)
	o.eraseLeft()
	if p.reading || o.env.Now.Mono < p.next || o.patrolRests() || len(o.loading) >= page {
		return
	}
	p.reading = true
	// While an outage is in doubt, so are the deadlines after surely, unless they were set since. Only a
	// head tells that, and most will be old, so those that earlier walks have read are left out.
	after, surely, now := p.after, o.due(0), o.due(o.env.Now.Resumed)
	lately := max(o.env.Now.Resumed, p.reached-min(p.reached, uint64(lookBack.Microseconds())))
	if after.At > surely && after.At < lately {
		after = state.Deadline{At: lately}
	}
	var due []state.Deadline
	read := func(store state.Reader) (err error) {
		due, err = store.Due(o.shard, after, now, page)
		return err
	}
	o.load(read, func() {
		if p.reading = false; o.env.Limits.Reached(limit.PatrolRecords, len(due)) {
			p.after = due[page-1]
		} else {
			p.after, p.next, p.reached = state.Deadline{}, o.env.Now.Mono+patrolPeriod, now
		}
		for _, d := range due {
			if d.At <= surely || d.At >= lately {
				p.left = append(p.left, d.Key)
			}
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
