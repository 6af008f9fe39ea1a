package route

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

// If this node cannot reach an owner that others can, a client is told to try another node. A delivery
// of follow-ups has no client, so it goes to such a node, the relay, which takes it as a call of its own.

// Relayed is Forwarded for a call that may be forwarded once more.
func (r *Router) Relayed(from cluster.NodeID, id uint64, encoded []byte) *call.Call {
	c := r.Forwarded(from, id, encoded)
	if c != nil {
		c.Forwarded = false
	}
	return c
}

// hasRelay reports whether the owner is still out of reach, and the relay is not.
func (r *Router) hasRelay() bool {
	return r.relay != 0 && r.env.Peers.Down(r.hint.Node) && !r.env.outOfReach(r.relay)
}

// mayRelay reports whether c is a delivery that was made on this node.
func mayRelay(c *call.Call) bool {
	_, visits := c.Replier.(*visitor)
	return !visits && c.Brief().Kind == call.Other && c.Request().GetDelivery() != nil
}
