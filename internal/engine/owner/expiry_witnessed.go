package owner

import (
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A deadline that was set after an outage need not wait for that to be believed. A head does not say when
// its deadline was set, so the owner remembers. One that it does not know of waits, which is safe.

// maxWitnessed bounds how many it remembers.
const maxWitnessed = 4096

// witness notes a change of a record's deadline.
func (o *Owner) witness(h *head, was uint64) {
	is, now := record.ExpiresAt(h.latest), o.times().Time
	if is == was {
		return
	}
	delete(o.witnessed, state.Deadline{At: was, Key: string(h.key)})
	if is == 0 || o.env.Now.Waiting == 0 || is > now+uint64(clock.MaxTrial.Microseconds()) || len(o.witnessed) >= maxWitnessed {
		return
	}
	if o.witnessed == nil {
		o.witnessed = make(map[state.Deadline]uint64)
	}
	o.witnessed[state.Deadline{At: is, Key: string(h.key)}] = now
}

// livedOut reports whether a deadline that was noted has surely passed.
func (o *Owner) livedOut(d state.Deadline) bool {
	set, ok := o.witnessed[d]
	return ok && d.At <= o.env.Now.DueSince(set, o.times().Time)
}
