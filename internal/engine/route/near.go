package route

import (
	"math"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A stale read at a node without a replica goes to the nearest that has one. If that has no proof, or is late,
// the read comes back and is routed as any other. That says nothing about the owner.

// SubmitNear is Submit for such a read. It returns false if the read should go straight to the owner.
func (r *Router) SubmitNear(c *call.Call) bool {
	if c.Forwarded {
		return false
	}
	to := r.nearest()
	if to != 0 {
		r.launch(flight{call: c, to: to, kind: wire.Forward, near: true})
	}
	return to != 0
}

// nearest prefers this node's zone, and then the shortest round trip that it has measured. It returns 0 if it knows neither.
func (r *Router) nearest() (best cluster.NodeID) {
	self, _ := r.env.Map.Node(r.env.Self)
	least := time.Duration(math.MaxInt64)
	for _, id := range r.env.Map.Placements[r.shard].Nodes {
		if id == r.env.Self || r.env.outOfReach(id) || r.env.Peers.Condition(id).Slow || !r.env.HasRoom(id) {
			continue
		}
		if node, _ := r.env.Map.Node(id); node.Zone == self.Zone && self.Zone != "" {
			return id
		}
		if trip := r.env.Peers.Trip(id); trip > 0 && trip < least {
			best, least = id, trip
		}
	}
	return best
}
