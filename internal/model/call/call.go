// Package call carries a client's request through a node, with the way back.
package call

import (
	"bytes"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Replier takes the response to a call. Reply must not block, and may keep the
// response. It is called from many goroutines.
type Replier interface {
	Reply(*api.Response)
}

// EncodedReplier is a Replier that can also take a response whose body is encoded. It must not keep the bytes.
type EncodedReplier interface {
	ReplyEncoded(api.Encoded)
}

// Call is a checked request about one key. It gets exactly one reply.
//
// With the reply, the Call and its request go back to their maker, who may use
// their memory for another. Only the request's strings may be kept beyond that.
type Call struct {
	Replier Replier

	// Forwarded marks a call from another node. It is never forwarded again.
	Forwarded  bool
	allowsPage bool
	// Scoped is set if the sender's token covers only some keys.
	Scoped bool
	// Sender is who asks.
	Sender Sender
	// Deadline is on the node's monotonic clock.
	Deadline time.Duration

	tag uint64
	// A plain request comes encoded, and is decoded only on demand. Any other is only decoded.
	request *api.Request
	encoded []byte

	charge Charge
	brief  Brief
}

// New returns the call for a checked request.
func New(request *api.Request, replier Replier) *Call {
	c := new(Call)
	c.Reset(request, replier)
	return c
}

// Reset is New in place.
func (c *Call) Reset(request *api.Request, replier Replier) {
	*c = Call{Replier: replier, tag: request.GetTag(), request: request}
}

// Release lets go of whatever could be large, once the call is answered. It touches as little memory as it can.
func (c *Call) Release() {
	if c.charge.Work > 1 {
		c.brief.text = nil
	}
	c.Replier, c.request, c.encoded = nil, nil, nil
}

// Tag returns the request's tag.
func (c *Call) Tag() uint64 { return c.tag }

// Reply answers the call. It takes over response.
func (c *Call) Reply(response *api.Response) {
	response.Tag = c.tag
	c.Replier.Reply(response)
}

// ReplyEncoded is Reply for a response whose body is encoded, and known to be well-formed.
func (c *Call) ReplyEncoded(e api.Encoded) {
	if replier, ok := c.Replier.(EncodedReplier); ok {
		replier.ReplyEncoded(e)
		return
	}
	response, err := e.Response()
	if err != nil {
		panic(fmt.Sprintf("call: malformed response %x: %v", e.Body, err))
	}
	c.Reply(response)
}

// DecodeAnswer decodes an answer that an owner has made.
func DecodeAnswer(encoded []byte) *api.Answer {
	answer := &api.Answer{}
	if err := answer.UnmarshalVT(encoded); err != nil {
		// Answers are checksummed wherever they rest or travel, so this is a bug.
		panic(fmt.Sprintf("call: malformed answer %x: %v", encoded, err))
	}
	return answer
}

// Refuse answers the call with the outcome that goes with cause.
func (c *Call) Refuse(cause api.Cause, reason string) {
	c.Reply(api.Refusal(cause, reason).Response())
}

// copies gives one response to a call and to its identical copies.
type copies struct {
	first  Replier
	others []*Call
}

func (cs *copies) Reply(response *api.Response) {
	for _, c := range cs.others {
		c.Reply(response.CloneVT())
	}
	cs.first.Reply(response)
}

// IsCopy reports whether other is about the same write as c, asks the same, and may go the same way.
func (c *Call) IsCopy(other *Call) bool {
	a, b := c.Brief(), other.Brief()
	sameID := a.Seq != 0 && a.Seq == b.Seq && a.keyAt == b.keyAt
	return sameID && c.Forwarded == other.Forwarded && c.Scoped == other.Scoped && a.Kind == b.Kind && a.After == b.After && a.Strict == b.Strict &&
		a.Lineage == b.Lineage && bytes.Equal(a.text, b.text) && c.request.GetOutcome().GetTrace() == other.request.GetOutcome().GetTrace()
}

// Copies counts the calls that have joined c.
func (c *Call) Copies() int {
	if joined, ok := c.Replier.(*copies); ok {
		return len(joined.others)
	}
	return 0
}

// Join has a copy get c's response. No owner may have begun on c, or the response could be older than the copy.
// They keep the earlier deadline, as the copy may have been on this node for longer.
func (c *Call) Join(other *Call) {
	c.Deadline = min(c.Deadline, other.Deadline)
	joined, ok := c.Replier.(*copies)
	if !ok {
		joined = &copies{first: c.Replier}
		c.Replier = joined
	}
	joined.others = append(joined.others, other)
}

// History returns the request for a page of history, if it is that.
func (c *Call) History() *api.HistoryRequest { return c.request.GetHistory() }

// Waits reports whether the call is a read that may wait for an event.
func (c *Call) Waits() bool { return c.History().GetWaitMillis() != 0 }

// WaitsUntil returns when a read stops waiting. For any other call, that is its arrival.
func (c *Call) WaitsUntil() time.Duration {
	return c.Deadline - timeout.Call + min(c.History().Wait(), timeout.Wait)
}

// MaxStale is 0 unless any replica may answer the call. Only an owner can wait or make a cursor, and a claim must never be stale.
func (c *Call) MaxStale() time.Duration {
	b := c.Brief()
	if b.Kind < Read || b.maxStaleMillis == 0 || c.Waits() || c.History().GetCursor() != "" || api.IsClaim(b.Key()) {
		return 0
	}
	return time.Duration(b.maxStaleMillis) * time.Millisecond
}
