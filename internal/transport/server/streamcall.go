package server

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

var spareCalls = sync.Pool{New: func() any { return new(streamCall) }}

// streamCall is all that the server keeps for a request. After the reply it is
// used again, which call.Call allows, so a write leaves little garbage.
type streamCall struct {
	call     call.Call
	replies  *replies // nil without a poller
	response *api.Response
	stream   *stream
	started  time.Time
	kind     kind
	tag      uint64
	listedAt int // in the stream's openCalls, under their lock
	// original is set if copies of the request may be waiting for its response.
	original *original
	decoder  api.Decoder
}

// Reply runs in the node's round, so it leaves all that it can to the stream's poller.
func (c *streamCall) Reply(response *api.Response) {
	c.response = response
	// A large response goes straight to the outbox, which has a bound on bytes.
	large := response.GetAnswer() == nil && response.SizeVT() > keptBufferSize
	if large || c.replies == nil || !c.replies.add(c) {
		c.finish(time.Now())
	}
}

// finish encodes the response and counts it.
func (c *streamCall) finish(now time.Time) {
	st, server, response := c.stream, c.stream.server, c.response
	server.metrics.answered(c.kind, response)
	if !c.call.Waits() {
		server.metrics.waited(c.kind, now.Sub(c.started))
	}
	st.send(response)
	st.calls.remove(c)
	if c.original != nil {
		for _, tag := range st.copies.settle(c.original, response) {
			response.Tag = tag
			server.metrics.answered(kindWrite, response)
			st.send(response)
		}
	}
	st.countOpen(&c.call, -1)
	c.recycle()
}

func (c *streamCall) recycle() {
	c.call, c.response, c.stream, c.original = call.Call{}, nil, nil, nil
	spareCalls.Put(c)
}

// replies holds answered calls until a poller finishes them. It has their
// streams in its cache, and its passes do not hold up a round. Its quota bounds them.
type replies struct {
	mu     sync.Mutex
	calls  []*streamCall
	closed bool

	spare []*streamCall // only finish uses it
}

// add returns false once the poller has stopped.
func (rs *replies) add(c *streamCall) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if !rs.closed {
		rs.calls = append(rs.calls, c)
	}
	return !rs.closed
}

func (rs *replies) finish() {
	rs.mu.Lock()
	calls := rs.calls
	rs.calls = rs.spare
	rs.mu.Unlock()
	now := time.Now()
	for _, c := range calls {
		c.finish(now)
	}
	clear(calls)
	rs.spare = calls[:0]
}

func (rs *replies) close() {
	rs.mu.Lock()
	rs.closed = true
	rs.mu.Unlock()
	rs.finish()
}
