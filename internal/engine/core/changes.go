package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// OutOfContact reports whether a node is known to be silent.
func (c *Core) OutOfContact(node cluster.NodeID) bool { return c.peers.OutOfContact(node) }

// Live reports whether a node is known to be in contact, and fit to own shards.
func (c *Core) Live(node cluster.NodeID) bool { return c.peers.Live(node) }

// Tips is changes.Source.Tips, between two rounds. Proving is for the shards at which a consumer starts.
func (c *Core) Tips(shards []uint32, until uint64, proving *Proving) []changes.Tip {
	tips, others := make([]changes.Tip, len(shards)), c.sightings()
	for i, id := range shards {
		replica := c.Source(id)
		if replica == nil {
			continue
		}
		// One that neither leads nor follows may be on a disk from a copy of the cluster, with entries that never happened here.
		leader, _ := replica.Leader()
		if leader == 0 || replica.InDoubt() || replica.HearsStranger() {
			continue
		}
		tip, summary := &tips[i], replica.Summary()
		tip.Index, tip.Time, tip.Owned = summary.Applied.Index, summary.Times.Time, replica.Owns()
		tip.Generation, tip.Leader, tip.Unapplied = summary.Replica.Generation(), leader, len(replica.Log().Unapplied())
		group := summary.Group
		tip.Keepers = func(silence time.Duration) []cluster.NodeID { return others.keepers(group, silence) }
		proven := replica.ProvenAt()
		tip.Through, tip.Current = c.proofClock.Before(proven), proving.since != 0 && proven >= proving.since
		// However often consumers ask, they get a shard to log the time only so often.
		rested := tip.Time+uint64(timeout.Tick.Microseconds()) < c.now.Cluster
		if tip.Time < until && until <= c.now.Cluster && rested && len(replica.Log().Unapplied()) == 0 {
			c.RaiseBarrier(id)
		}
	}
	return tips
}

// A sighting is what a node knew of another at some moment.
type sighting struct {
	silence time.Duration
	disk    cluster.DiskID
}

// sightings has one for each other node of the cluster. Any goroutine may read them.
type sightings map[cluster.NodeID]sighting

func (c *Core) sightings() sightings {
	others := sightings{}
	for _, node := range c.layout.Nodes {
		if node.ID != c.config.Self {
			others[node.ID] = sighting{c.peers.Silence(node.ID), c.peers.Disk(node.ID)}
		}
	}
	return others
}

// keepers is changes.Tip.Keepers. A node that hears no majority may be the one that is cut off, so it takes nobody for stopped.
func (others sightings) keepers(group membership.Group, silence time.Duration) (nodes []cluster.NodeID) {
	cutOff := !group.HasMajority(func(m membership.Member) bool { return others[m.ID.Node()].silence == 0 })
	for _, m := range group.Members {
		seen, listed := others[m.ID.Node()]
		if listed && m.Votes() && (seen.disk == 0 || seen.disk == m.Disk) && (cutOff || seen.silence <= silence) {
			nodes = append(nodes, m.ID.Node())
		}
	}
	return nodes
}
