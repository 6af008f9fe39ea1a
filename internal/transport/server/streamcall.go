package server

import (
	"sync"
	"time"
	"unsafe"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
)

// streamCall is all that the server keeps for a request. After the reply it is
// used again, which call.Call allows, so a write leaves little garbage.
type streamCall struct {
	stream  *stream
	started time.Time
	// original is set if copies of the request may be waiting for its response.
	original *original
	load     load
	slot     int32 // in the stream's openCalls
	kind     kind
	first    bool // of those that were read together

	// A reply touches only these.
	replies *replies // nil without a poller
	outcome api.Outcome
	cause   api.Cause
	encoded []byte
	room    [80]byte

	call call.Space
}

// A response of more than largeResponseSize goes straight to the outbox, which has a bound on bytes.
const largeResponseSize = 2 << 10

// answeredCall is about how many bytes of a call finish touches. It serves only to prefetch them.
const answeredCall = unsafe.Offsetof(streamCall{}.call) + 128

// Reply runs in the node's round. It encodes the response while that is in
// this processor's cache, and leaves the rest to the stream's poller.
func (c *streamCall) Reply(response *api.Response) {
	if lapsed := c.stream.lapsed.Load(); lapsed != nil && response.GetHistory() != nil { // It may have waited for its events.
		refused := lapsed.Response()
		refused.Tag, refused.Now = response.Tag, response.Now
		response = refused
	}
	answer := response.GetAnswer()
	if answer.GetStuck() {
		c.stream.server.door.noteStuck(&c.call.Call, response)
	}
	c.outcome, c.cause = answer.GetOutcome(), answer.GetCause()
	c.encoded = api.AppendMessage(c.room[:0], response)
	c.handBack()
}

var _ call.EncodedReplier = (*streamCall)(nil)

// ReplyEncoded implements [call.EncodedReplier].
func (c *streamCall) ReplyEncoded(e api.Encoded) {
	c.outcome, c.cause = 0, 0
	if e.Applied() {
		c.outcome = api.Outcome_APPLIED
	} else if !e.IsRecord {
		refusal := call.DecodeAnswer(e.Body)
		c.outcome, c.cause = refusal.Outcome, refusal.Cause
	}
	c.encoded = e.Append(c.room[:0], c.call.Tag())
	c.handBack()
}

func (c *streamCall) handBack() {
	if len(c.encoded) > largeResponseSize || c.replies == nil || !c.replies.add(c) {
		var t tally
		st := c.stream
		c.finish(time.Now(), &t)
		t.publish(st.server.metrics, st.quota)
		spareCalls.Put(c)
	}
}

// finish queues the response and counts it. The call is then free for another request.
func (c *streamCall) finish(now time.Time, t *tally) {
	st := c.stream
	t.count(c, now)
	st.tellNews()
	if c.first && st.pass.news != nil && c.original == nil {
		// Only a client that sends calls to their owners has a use for this node's turns.
		c.encoded = st.server.appendTurn(c.encoded, c.started)
	}
	st.sendEncoded(c.encoded)
	st.calls.remove(c.slot, c.started)
	if c.original != nil {
		c.answerCopies()
	}
	t.work += st.countOpen(c.load, -1)
	c.clear()
}

func (c *streamCall) answerCopies() {
	st, response := c.stream, decodeOwn(c.encoded)
	for _, tag := range st.copies.settle(c.original, response) {
		response.Tag = tag
		st.server.metrics.answered(kindWrite, response)
		st.send(response)
	}
}

func (c *streamCall) clear() {
	c.encoded, c.stream, c.original = nil, nil, nil
	c.call.Release()
}

// decodeOwn decodes a response that this node has encoded.
func decodeOwn(encoded []byte) *api.Response {
	response := new(api.Response)
	if err := response.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return response
}

// replies holds answered calls until a poller finishes them. It has their
// streams in its cache, and its passes do not hold up a round. Its quota bounds them.
type replies struct {
	added func()

	mu     sync.Mutex
	calls  []*streamCall
	closed bool

	// The rest is for whoever makes the poller's pass.
	spare []*streamCall
	taken time.Duration // by a call, smoothed
}

// add returns false once the poller has stopped.
func (rs *replies) add(c *streamCall) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if !rs.closed {
		if rs.calls = append(rs.calls, c); len(rs.calls) == 1 {
			rs.added()
		}
	}
	return !rs.closed
}

func (rs *replies) any() bool { return rs.count() > 0 }

func (rs *replies) count() int {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return len(rs.calls)
}

// finish gives the calls back to their intake. All their memory is cold, so it is a pipeline:
// a call is prefetched, then its stream, then that stream's account, and only then is it finished.
func (rs *replies) finish(to *intake) {
	rs.mu.Lock()
	calls := rs.calls
	rs.calls = rs.spare
	rs.mu.Unlock()
	if len(calls) == 0 {
		rs.spare = calls
		return
	}
	var t tally
	now, first := time.Now(), calls[0].stream
	const step = 6 // calls between the fetch of a pointer and of what it points at
	for i := -3 * step; i < len(calls); i++ {
		if ahead := i + 3*step; ahead < len(calls) {
			prefetch.Around(calls[ahead], 0, answeredCall)
		}
		if ahead := i + 2*step; ahead >= 0 && ahead < len(calls) {
			calls[ahead].stream.prefetch(hotForReply)
		}
		if ahead := i + step; ahead >= 0 && ahead < len(calls) {
			calls[ahead].stream.prefetchAccess()
		}
		if i >= 0 {
			rs.noteTaken(calls[i], now)
			calls[i].finish(now, &t)
			to.recycle(calls[i])
		}
	}
	t.publish(first.server.metrics, first.quota)
	clear(calls)
	rs.spare = calls[:0]
}

// noteTaken trims its sample, so that the few calls to a dead shard hold up no others.
func (rs *replies) noteTaken(c *streamCall, now time.Time) {
	const longest, calls = 200 * time.Millisecond, 256
	if !c.load.waits {
		rs.taken += (min(now.Sub(c.started), longest) - rs.taken) / calls
	}
}

func (rs *replies) close() {
	rs.mu.Lock()
	rs.closed = true
	rs.mu.Unlock()
	rs.finish(nil)
}
