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
	calls []*streamCall
}

func (o *openCalls) add(c *streamCall, tag uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	c.tag, c.listedAt = tag, len(o.calls)
	o.calls = append(o.calls, c)
}

func (o *openCalls) remove(c *streamCall) {
	o.mu.Lock()
	defer o.mu.Unlock()
	end := len(o.calls) - 1
	last := o.calls[end]
	o.calls[c.listedAt], last.listedAt = last, c.listedAt
	o.calls[end], o.calls = nil, o.calls[:end]
	if end == 0 && cap(o.calls) > tagsPerChore {
		o.calls = nil
	}
}

func (o *openCalls) tags() []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	tags := make([]uint64, len(o.calls))
	for i, c := range o.calls {
		tags[i] = c.tag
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
