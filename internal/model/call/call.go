// Package call carries a client's request through a node, with the way back.
package call

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// Replier takes the response to a call. Reply must not block, and may keep the
// response. It is called from many goroutines.
type Replier interface {
	Reply(*api.Response)
}

// Call is a checked request about one key. It gets exactly one reply.
//
// With the reply, the Call and its Request go back to their maker, who may use
// their memory for another. Only the request's strings may be kept beyond that.
type Call struct {
	Request *api.Request
	Replier Replier

	// Forwarded marks a call from another node. It is never forwarded again.
	Forwarded bool
	// Deadline is on the node's monotonic clock.
	Deadline time.Duration

	charge Charge
}

// Reply answers the call. It takes over response.
func (c *Call) Reply(response *api.Response) {
	response.Tag = c.Request.Tag
	c.Replier.Reply(response)
}

// Refuse answers the call with the outcome that goes with cause.
func (c *Call) Refuse(cause api.Cause, reason string) {
	c.Reply(api.Refusal(cause, reason).Response())
}
