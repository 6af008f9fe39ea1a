package core

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// What a backup asks between rounds. Applied state is committed, so any replica's will do.
// The core keeps nothing for a backup: one that falls behind the long log takes a new image.

// Map returns the catalog's map, as the core knows it.
func (c *Core) Map() *cluster.Map { return c.layout }

// Source returns this node's replica of a shard, if it may be copied.
func (c *Core) Source(shard uint32) *shard.Replica {
	r := c.slots[shard].replica
	if r == nil || r.Lost() || r.Superseded() || r.TooFew() || r.Summary().Times.Fence > c.now.Cluster || c.layout.Restoring() {
		return nil
	}
	return r
}

// RaiseBarrier has a shard's owner log the time, and returns false if that is not here.
func (c *Core) RaiseBarrier(id uint32) (barrier shard.Barrier, raised bool) {
	if r := c.Source(id); r != nil {
		c.slots[id].touch()
		return r.RaiseBarrier()
	}
	return barrier, false
}
