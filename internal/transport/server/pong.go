package server

import (
	"sync"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// tagsPerChore is how many tags in a pong cost about as much as the ping itself.
const tagsPerChore = 256

// openCalls lists a stream's calls that have no response yet. Clients resend
// what a pong leaves out, so a call is listed until its response is in the outbox.
type openCalls struct {
	mu    sync.Mutex
	open  int32
	free  int32 // the first free slot, plus 1
	slots []slot
	// Most streams need no other room.
	room [8]slot
}

// slot holds a call's tag. A free one is in a chain, so no call is touched for another's sake.
type slot struct {
	tag      uint64
	nextFree int32
	used     bool
}

func (o *openCalls) add(tag uint64) (at int32) {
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
	o.open++
	return at
}

func (o *openCalls) remove(at int32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.slots[at], o.free = slot{nextFree: o.free}, at+1
	o.open--
	if o.open == 0 {
		o.slots, o.free = nil, 0
	}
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
