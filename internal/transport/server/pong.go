package server

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// tagsPerChore is how many tags in a pong cost about as much as the ping itself.
const tagsPerChore = 256

// keptSlots are enough for a hub server's packet.
const keptSlots = 64

// openCalls lists a stream's calls that have no response yet. Clients resend
// what a pong leaves out, so a call is listed until its response is in the outbox.
type openCalls struct {
	mu    sync.Mutex
	open  int32
	free  int32 // the first free slot, plus 1
	slots []slot
	// latest is about those that were read last, together.
	latest struct {
		at          time.Time
		count, open int32
	}
	// Most streams need no other room.
	room [8]slot
}

// slot holds a call's tag. A free one is in a chain, so no call is touched for another's sake.
type slot struct {
	tag      uint64
	nextFree int32
	used     bool
}

// add returns the call's slot, and whether it is the first of those that are read together.
func (o *openCalls) add(tag uint64, now time.Time) (at int32, first bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.slots == nil {
		o.slots = o.room[:0]
	}
	if at = o.free - 1; at >= 0 {
		o.free = o.slots[at].nextFree
	} else {
		at, o.slots = int32(len(o.slots)), append(o.slots, slot{})
	}
	o.slots[at] = slot{tag: tag, used: true}
	if !now.Equal(o.latest.at) {
		o.latest.at, o.latest.count, o.latest.open = now, 0, 0
	}
	o.open, o.latest.open, o.latest.count = o.open+1, o.latest.open+1, o.latest.count+1
	return at, o.latest.count == 1
}

func (o *openCalls) remove(at int32, added time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.slots[at], o.free = slot{nextFree: o.free}, at+1
	if added.Equal(o.latest.at) {
		o.latest.open--
	}
	if o.open--; o.open == 0 {
		if o.slots, o.free = o.slots[:0], 0; cap(o.slots) > keptSlots {
			o.slots = nil
		}
	}
}

// allYoung reports whether the open calls were read together, and none that came with them is answered yet.
func (o *openCalls) allYoung() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.open == o.latest.open && o.open == o.latest.count
}

func (o *openCalls) tags() []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	tags := make([]uint64, 0, o.open)
	for _, s := range o.slots {
		if s.used {
			tags = append(tags, s.tag)
		}
	}
	return tags
}

func (st *stream) sendPong(tag uint64) {
	pong := &api.Pong{Open: st.calls.tags()}
	st.chores += 1 + len(pong.Open)/tagsPerChore
	response := &api.Response{Tag: tag, Response: &api.Response_Pong{Pong: pong}}
	if st.server.overloaded() {
		// All its clients wait long now, and their pings would be more work.
		response.RetryAfterMicros = uint32((timeout.NextNotice / 2).Microseconds())
	}
	st.send(st.server.stamp(response))
}
