package server

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/call"
)

var spareCalls = sync.Pool{New: func() any { return new(streamCall) }}

// streamCall is all that the server keeps for a request. After the reply it is
// used again, which call.Call allows, so a write leaves little garbage.
type streamCall struct {
	call    call.Call
	stream  *stream
	ticket  ticket
	started time.Time
	kind    kind
	// original is set if copies of the request may be waiting for its response.
	original *original
	decoder  api.Decoder
}

// Reply runs in the node's round, so it only encodes the response and counts it.
func (c *streamCall) Reply(response *api.Response) {
	st, server := c.stream, c.stream.server
	server.gate.leave(c.ticket, response)
	server.metrics.answered(c.kind, response)
	server.metrics.waited(c.kind, c.started)
	st.send(response)
	if c.original != nil {
		for _, tag := range st.copies.settle(c.original, response) {
			st.sendCopy(response, tag)
		}
	}
	st.countOpen(-c.ticket.units)
	c.recycle()
}

func (c *streamCall) recycle() {
	c.call, c.stream, c.original = call.Call{}, nil, nil
	spareCalls.Put(c)
}
