package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// refound starts a generation of a shard on this node, from staged data and its summary. The catalog
// must have issued the generation, which may be offered only once, and to one node. Source is the id of the data's cluster.
func (c *Core) refound(source string, summary shard.Summary, generation uint64, data state.Staged, reply func(installed bool)) {
	summary.Parent = shard.Lineage(source, summary.Replica.Generation())
	summary = summary.Refounded(generation, c.config.Self, c.config.Identity.Disk, c.now.Cluster)
	c.receiveState(replacement{summary: summary, data: data, reply: reply, founds: true})
}

// Restore is refound for data from a backup. The shard stays closed until the catalog has its fence.
func (c *Core) Restore(summary shard.Summary, generation uint64, data state.Staged, reply func(installed bool)) {
	summary.Times.Fence = entry.Closed
	c.refound(c.layout.Restore.Source, summary, generation, data, reply)
}

// Run names this life of the node's process.
func (c *Core) Run() cluster.RunID { return cluster.RunID(c.config.Nonce) }

// Remains describes all the node's replicas. It returns false while one may be left out, or may be on a disk that is about to be given up.
func (c *Core) Remains() (all []shard.Remains, known bool) {
	for _, s := range c.slots {
		if s.replacing {
			return nil, false
		}
		if s.replica != nil {
			all = append(all, s.replica.Remains())
		}
	}
	return all, c.standing.caution != shard.Holding
}

// Survivor returns this node's replica of a shard, if a generation may be founded from it. The store refuses a lost one, unless that lacks only events.
func (c *Core) Survivor(shard uint32, generation uint64) *shard.Replica {
	r := c.slots[shard].replica
	if r == nil || !r.Superseded() || c.layout.Generation(shard) != generation {
		return nil
	}
	return r
}

// Recover is refound for a survivor's data. All nodes have the new lineage by now, so machines that were given up get no more rows.
// Their time can still run on by the lead, and they can serve for a cluster lease.
// WasAhead, if not nil, is an operator's word for how far their time was ahead of the wall clocks.
func (c *Core) Recover(summary shard.Summary, generation uint64, wasAhead *time.Duration, data state.Staged, reply func(installed bool)) {
	latest, err := c.clock.Latest(wasAhead)
	if err != nil {
		c.decline(replacement{summary: summary, data: data, reply: reply}, false)
		return
	}
	times := &summary.Times
	if times.Fence == entry.Closed {
		times.Fence = c.layout.Restore.Fence // It had not heard that its restore ended.
	}
	lead, lease := uint64(clock.Lead(len(c.layout.Nodes)).Microseconds()), uint64(clock.Lease(c.layout.Window).Microseconds())
	times.Lost = max(times.Lost, once.Policy{Window: c.layout.Window}.FenceAt(max(latest, times.Time)+lead))
	// The tenth is for clocks that are being steered.
	times.Fence = max(times.Fence, times.Lost, max(latest, times.Time)+lease+lease/10)
	c.refound(c.layout.ID, summary, generation, data, reply)
}

// mayBeGivenUp reports whether a recovery could have passed while the node was stopped, and no peer shows otherwise.
// Old machines could then be half of the nodes, and serve among themselves. So it starts as after a reboot, and waits for the survivor.
func (c *Core) mayBeGivenUp() bool {
	takesPart := func(node cluster.NodeID) bool { return c.peers.Answered(node) && c.peers.Condition(node).TakesPart }
	return c.config.StoppedFor > clock.Lease(c.layout.Window) && !slices.ContainsFunc(c.standing.watched, takesPart)
}

// TakesPart reports whether this run has got past its start, and any long pause. The next one's StoppedFor counts from the last moment at which that held.
func (c *Core) TakesPart() bool { return c.config.Identity.TakesPart() && c.standing.woken.at == 0 }

func (c *Core) superseded(shard uint32, term uint64) bool {
	return int(shard) >= c.layout.Shards || term < membership.FirstTerm(c.layout.Generation(shard))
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
	if leader, _ := s.replica.Leader(); leader != 0 {
		s.flushedReplica().Retire()
		s.touch()
	}
	if c.issuedByRestore(s.shard) && s.replica.Blank() {
		c.queueReplacement(replacement{summary: shard.Tombstone(s.shard, s.lastReplica)})
	}
}
