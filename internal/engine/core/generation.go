package core

import (
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Refound starts a generation of a shard on this node, from staged data and its summary. The catalog
// must have issued the generation, which may be offered only once, and to one node.
func (c *Core) Refound(summary shard.Summary, generation uint64, data state.Staged, reply func(installed bool)) {
	summary = summary.Refounded(generation, c.config.Self, c.config.Identity.Disk, c.now.Cluster)
	c.receiveState(replacement{summary: summary, data: data, reply: reply, founds: true})
}

// Restore is Refound for data from a backup. The shard stays closed until the catalog has its fence.
func (c *Core) Restore(summary shard.Summary, generation uint64, data state.Staged, reply func(installed bool)) {
	summary.Times.Fence = entry.Closed
	c.Refound(summary, generation, data, reply)
}

func (c *Core) mayFound(s *slot, id membership.ReplicaID) bool {
	if id.Generation() != c.layout.Generation(s.shard) || id.Generation() <= s.lastReplica.Generation() {
		return false
	}
	// A restore overwrites nothing that a client may have seen.
	return s.replica == nil || s.replica.Blank() || !c.issuedByRestore(s.shard)
}

func (c *Core) issuedByRestore(shard uint32) bool {
	return c.layout.Restore != nil && c.layout.Generation(shard) <= c.layout.Restore.Last
}

func (c *Core) retireSuperseded() {
	for _, l := range c.lanes {
		l.shards.Map = c.layout
	}
	for _, s := range c.slots {
		c.retireIfSuperseded(s)
	}
}

func (c *Core) retireIfSuperseded(s *slot) {
	if s.replica == nil || !s.replica.Superseded() {
		return
	}
	s.flushedReplica().Retire()
	s.touch()
	if c.issuedByRestore(s.shard) && s.replica.Blank() {
		c.queueReplacement(replacement{summary: shard.Tombstone(s.shard, s.lastReplica)})
	}
}
