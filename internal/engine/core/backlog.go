package core

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// Heartbeats share a link with all else. A node that sends more than the link
// carries loses its leases, and gets them back only to send the whole backlog again.
// So what a link has no room for (liveness.Table.Room) stays with its shard, and the
// shard waits its turn: with entries that its majority needs, or with calls to forward.

const (
	// minTurn is what a shard may begin to send in one turn, however many wait.
	minTurn = 1 << 10
	// maxDrain is what one round may add to a packet from its link's backlog.
	maxDrain = 1 << 20
)

// wish is a slot's request for a place in the backlog of the link to a node.
type wish struct {
	slot *slot
	to   cluster.NodeID
}

// linkShare lets a slot send until its lane has this much for the node.
type linkShare struct {
	wish
	until int
}

// hasRoom reports whether something may go without waiting. Lanes run side by side, so each has a share of the room.
func (l *lane) hasRoom(to cluster.NodeID) bool {
	c := l.core
	overtakes := int(to) < len(c.backlogs) && len(c.backlogs[to]) > 0
	// What overflows a section is lost, and a loss has every forwarded call sent again.
	room := min(c.peers.Room(to)/len(c.lanes), c.config.Limits.Of(limit.SectionBytes)/2)
	return !overtakes && l.shards.Outbox.Size(to) < room
}

// mayUse reports whether a shard may send one more entry or call. If not, it is flushed when its turn comes.
func (l *lane) mayUse(shard uint32, to cluster.NodeID) bool {
	s, t := l.core.slots[shard], &l.turn
	if t.slot == s && l.shards.Outbox.Size(t.to) < t.until && l.shards.Outbox.Size(to) < t.until {
		return true
	}
	if l.hasRoom(to) {
		return true
	}
	if s.waitsSince == 0 {
		s.waitsSince = l.core.now.Mono
		l.wishes = append(l.wishes, wish{slot: s, to: to})
	}
	return false
}

func (l *lane) collectWishes() {
	c := l.core
	for _, w := range l.wishes {
		for len(c.backlogs) <= int(w.to) {
			c.backlogs = append(c.backlogs, nil)
		}
		c.backlogs[w.to] = append(c.backlogs[w.to], w.slot)
	}
	l.wishes = l.wishes[:0]
}

// drainBacklogs gives out the room that the lanes have left.
func (c *Core) drainBacklogs() error {
	for i := range c.backlogs {
		if err := c.drain(cluster.NodeID(i)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Core) drain(to cluster.NodeID) error {
	if len(c.backlogs[to]) == 0 {
		return nil
	}
	if c.peers.Down(to) {
		// The link leads nowhere, so the slots must think again.
		for _, s := range c.backlogs[to] {
			s.waitsSince = 0
			s.touch()
		}
		c.backlogs[to] = nil
		return nil
	}
	// Only acknowledgements make room, and a node that shares no shard with us sends none unasked.
	c.peers.Suspect(to)

	room := min(c.peers.Room(to), maxDrain)
	for i := range c.outboxes {
		room -= c.outboxes[i].Size(to)
	}
	for room > 0 && len(c.backlogs[to]) > 0 {
		s, share := c.backlogs[to][0], max(room/len(c.backlogs[to]), minTurn)
		c.backlogs[to] = c.backlogs[to][1:]
		room -= s.takeTurn(to, share)
		if err := s.lane.collect(); err != nil {
			return err
		}
	}
	return nil
}

// takeTurn returns the bytes that the slot has sent to the node.
func (s *slot) takeTurn(to cluster.NodeID, share int) int {
	l := s.lane
	before := l.shards.Outbox.Size(to)
	l.turn, s.waitsSince = linkShare{wish: wish{slot: s, to: to}, until: before + share}, 0
	s.touch()
	l.flush(0)
	l.turn = linkShare{}
	return l.shards.Outbox.Size(to) - before
}
