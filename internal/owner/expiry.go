package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/state"
)

// A record expires by an erasure in the log, in an entry whose time has reached
// the record's deadline. The owner logs one when a write or a read meets such a
// record, or when its patrol finds it. Nothing else makes a record read as gone.

const (
	patrolPeriod = 5 * time.Second
	// patrolPage bounds the records that a shard looks at in one tick.
	patrolPage = 1024
)

// patrol walks through the deadlines that have passed, a page at a time.
type patrol struct {
	next    time.Duration
	after   state.Deadline
	reading bool
}

// eraseIfExpired logs a command with no operations, which erases the record if it has expired.
func (o *Owner) eraseIfExpired(key string) {
	o.open()
	o.pending.add("", 0, codec.AppendBytes(nil, key))
}

// patrolDeadlines erases the expired records that nobody asks for.
func (o *Owner) patrolDeadlines() {
	p := &o.patrol
	busy := o.env.Congested || o.pending.size > maxPendingSize/2
	if p.reading || o.env.Now.Mono < p.next || busy {
		return
	}
	p.reading = true
	after, now := p.after, o.times().Time
	var due []state.Deadline
	read := func(store state.Reader) (err error) {
		due, err = store.Due(o.shard, after, now, patrolPage)
		return err
	}
	o.load(read, func() {
		*p = patrol{next: o.env.Now.Mono + patrolPeriod}
		if len(due) == patrolPage {
			*p = patrol{after: due[patrolPage-1]}
		}
		// The store's list is as old as its last checkpoint, so only the head can tell.
		for _, d := range due {
			o.eraseIfExpired(d.Key)
		}
	})
}

// paging counts the pages of a record that are being read from the store, and
// the erasures that have been applied to the record meanwhile.
type paging struct{ pages, erasures int }

// watchErasures returns a function to be called once, which reports whether the record has been erased since.
func (o *Owner) watchErasures(key string) (erased func() bool) {
	p := o.paging[key]
	if p == nil {
		p = &paging{}
		o.paging[key] = p
	}
	p.pages++
	before := p.erasures
	return func() bool {
		if p.pages--; p.pages == 0 {
			delete(o.paging, key)
		}
		return p.erasures != before
	}
}
