package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/statement"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// This file connects package statement to the node's packets, replicas and log.

type statements struct {
	table statement.Table
	// stateAt and askAt are when the replicas are next searched for what to state, and for whom to ask about.
	stateAt, askAt time.Duration
	// replacedAt is when they are next searched even if no link is closed, for voters on replaced disks.
	replacedAt time.Duration
	// spared are the nodes that some replica has gone on without, by a statement, since the doubt began.
	spared []cluster.NodeID
	// greeted is the latest revision of the keepers that a peer had when this run first heard it.
	greeted uint64
}

func (c *Core) startStatements() {
	self := cluster.Keeper{Node: c.config.Self, Disk: c.config.Identity.Disk}
	c.statements.table = *statement.New(self, c.config.Nonce, c.layout.Keepers, c.peers.Agreed)
	c.peers.ListenIf(func(node cluster.NodeID) bool { return c.statements.table.Listens(node, c.peers.Mark(node).Disk) })
}

// resetStatements is for a relapse.
func (c *Core) resetStatements() {
	c.statements.table.Reset()
	c.statements.spared = nil
}

// receiveMail takes the part of a packet that is for the table.
func (c *Core) receiveMail(from cluster.NodeID, h *liveness.Heartbeat, trusted bool) {
	if err := c.statements.table.Receive(cluster.Keeper{Node: from, Disk: h.Mark.Disk}, trusted, h.Mail); err != nil {
		c.warnMalformed(from, err)
	}
}

// noteGreeting comes before the node believes a packet. Only a peer's first packets tell of the map that this run began with.
func (c *Core) noteGreeting(from cluster.NodeID, h *liveness.Heartbeat) {
	if h.Keepers > c.statements.greeted && c.peers.Agreed(from) == 0 {
		c.statements.greeted = h.Keepers
	}
}

// mayHaveOldKeepers reports whether an earlier run may have had later keepers, so that the node would not know whom to
// withdraw from. Its disk may have gone back, even to before there were any keepers, or it may have failed to save a map.
func (c *Core) mayHaveOldKeepers() bool {
	return c.config.Identity.Doubted() || c.statements.greeted > c.layout.Keepers.Revision
}

// awaitsKeepers reports whether the node must wait for its map before it heeds a peer's replicas.
func (c *Core) awaitsKeepers(h *liveness.Heartbeat) bool {
	return h.Keepers > c.layout.Keepers.Revision && c.mayHaveOldKeepers()
}

// tendLinks runs when timers are due or some node's standing has changed, and before the lanes.
func (c *Core) tendLinks() {
	if c.layout.Keepers.Revision == 0 {
		return
	}
	s, now := &c.statements, c.now.Mono
	if c.round.beat && now >= s.stateAt {
		c.state() // This comes first, as a link that closes in this round may have let messages in for the lanes.
	}
	c.peers.EachFellow(func(node cluster.NodeID, able bool) {
		disk := c.peers.Mark(node).Disk
		s.table.Tend(node, disk, able, now, func() bool { return c.hasVoterOnAnotherDisk(node, disk) })
	})
	if c.config.Identity.Doubted() && c.hasWaited() && now >= s.askAt {
		s.askAt = now + timeout.Tick
		c.askKeepers()
	}
}

func (c *Core) hasVoterOnAnotherDisk(node cluster.NodeID, disk cluster.DiskID) bool {
	replaced := func(m membership.Member) bool { return m.Votes() && m.ID.Node() == node && m.Disk != disk }
	return slices.ContainsFunc(c.slots, func(s *slot) bool {
		return s.replica != nil && slices.ContainsFunc(s.replica.Summary().Group.Members, replaced)
	})
}

// askKeepers asks about each silent node that is waited for. A replica may wait for one only because a voter
// has lost its disk, so the node then also asks about the disks of the voters that have not answered.
func (c *Core) askKeepers() {
	table := &c.statements.table
	silent := slices.DeleteFunc(c.waits(), func(w cluster.Wait) bool { return !w.Silent })
	var fellows []cluster.NodeID
	c.peers.EachFellow(func(node cluster.NodeID, _ bool) { fellows = append(fellows, node) })
	var asked []cluster.DiskID
	for _, wait := range silent {
		table.Ask(wait.For, 0, fellows)
		for _, shard := range wait.Shards {
			for _, m := range c.slots[shard].replica.UnheardVoters() {
				if !slices.Contains(asked, m.Disk) {
					asked = append(asked, m.Disk)
					table.Ask(m.ID.Node(), m.Disk, fellows)
				}
			}
		}
	}
}

// state adds the replicas that they do not cover yet to the statements about lost peers, and about voters on replaced disks.
func (c *Core) state() {
	table, now := &c.statements.table, c.now.Mono
	if slices.ContainsFunc(c.standing.watched, table.Closed) {
		c.statements.stateAt = now + timeout.Heartbeat
	} else if now < c.statements.replacedAt {
		return
	}
	c.statements.replacedAt = now + timeout.Tick
	var replaced []cluster.NodeID
	added := map[cluster.NodeID]map[uint32]statement.Position{}
	for _, s := range c.slots {
		if s.replica == nil {
			continue
		}
		for _, m := range s.replica.Summary().Group.Members {
			node := m.ID.Node()
			if m.Votes() && table.Replaced(node, m.Disk) {
				replaced = append(replaced, node)
			} else if !table.Closed(node) || !table.Lost(node, now) && s.replica.Votes() {
				continue // A learner does not wait, as its promotion waits for its statement.
			}
			if table.Covers(node, s.shard, s.lastReplica) {
				continue
			}
			if position, known := s.replica.Position(); known {
				if added[node] == nil {
					added[node] = map[uint32]statement.Position{}
				}
				added[node][s.shard] = position
			}
		}
	}
	table.EndPartial(replaced)
	for _, node := range c.standing.watched {
		if added[node] != nil {
			c.afterSync(table.State(node, added[node]))
		}
	}
}

// stated is cluster.Report.Stated.
func (c *Core) stated() map[cluster.NodeID][]uint32 {
	stated := map[cluster.NodeID][]uint32{}
	for _, s := range c.slots {
		if s.replica == nil {
			continue
		}
		for _, node := range s.replica.StatedAbout() {
			stated[node] = append(stated[node], s.shard)
		}
	}
	return stated
}

// noteSpared has the disk remember the nodes that were spared, until they have shown their marks. The replicas no longer
// need those, but the node's member of the catalog does. It must come before the doubt can be lifted.
func (c *Core) noteSpared() {
	s, id := &c.statements, c.config.Identity
	for _, l := range c.lanes {
		for _, node := range l.shards.Spared {
			if !slices.Contains(s.spared, node) {
				s.spared = append(s.spared, node)
				c.config.Logger.Info(SparedNotice, "peer", c.layout.NameOf(node))
			}
		}
		l.shards.Spared = nil
	}
	if c.doubt.saving || len(s.spared)+len(id.Spared) == 0 {
		return
	}
	next := c.Witnesses()
	if id.Doubted() {
		next = slices.Compact(slices.Sorted(slices.Values(slices.Concat(id.Spared, s.spared))))
	}
	if !slices.Equal(next, id.Spared) {
		c.amend(func(id *identity.Identity) { id.SetSpared(next) }, func() {})
	}
}

// SparedNotice is logged when a replica in doubt first goes on without a peer, by a statement.
const SparedNotice = "a peer is away, but the keepers' statements show how far it can have got, so replicas go on without it"
