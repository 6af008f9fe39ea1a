package core

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// dropHeld loses the messages that wait for company. The next heartbeats will say what was not so when they were written.
func (c *Core) dropHeld() {
	for _, node := range c.round.held {
		wire.Pack(node, new(liveness.Heartbeat), c.outboxes)
		c.peers.Dropped(node)
	}
}

// dropHeldAcross does so if the next map is of another lineage.
func (c *Core) dropHeldAcross(next *cluster.Map) {
	if self := c.config.Self; next.Greet(self).Last != c.layout.Greet(self).Last {
		c.dropHeld()
	}
}
