package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Heartbeats share a link with all else. A node that sends more than the link
// carries loses its leases, and gets them back only to send the whole backlog again.
// So what a link has no room for (liveness.Table.Room) stays with its shard, and the
// shard waits its turn. An entry waits only for the links that its majority needs.

const (
	// minTurn is what a shard may begin to send in one turn, however many wait.
	minTurn = 1 << 10
	// maxDrain is what one round may add to a packet from its link's backlog.
	maxDrain = 1 << 20
)

// cargo is what a shard wants a link for. A kind goes only when none of an earlier kind waits.
type cargo int

const (
	// entries come first, as a forwarded call is only the start of more work for the links.
	entries cargo = iota
	forwards
	cargoes
)

// backlog has the slots that wait for the link to one node, longest first.
type backlog struct {
	to      cluster.NodeID
	waiting [cargoes][]*slot
}

// wish is a slot's request for a place in a backlog.
type wish struct {
	slot  *slot
	to    cluster.NodeID
	cargo cargo
}

// turn lets a slot send one kind of cargo until its lane has this much for the node.
type turn struct {
	wish
	until int
}

// first returns the kind of cargo that goes next, or cargoes if nothing waits.
func (b *backlog) first() cargo {
	kind := entries
	for kind < cargoes && len(b.waiting[kind]) == 0 {
		kind++
	}
	return kind
}

func (c *Core) backlogTo(to cluster.NodeID) *backlog {
	for len(c.backlogs) <= int(to) {
		c.backlogs = append(c.backlogs, backlog{to: cluster.NodeID(len(c.backlogs))})
	}
	return &c.backlogs[to]
}

// hasRoom reports whether cargo may go without waiting. Lanes run side by side, so each has a share of the room.
func (l *lane) hasRoom(to cluster.NodeID, kind cargo) bool {
	c := l.core
	overtakes := int(to) < len(c.backlogs) && c.backlogs[to].first() <= kind
	return !overtakes && l.shards.Outbox.Size(to) < c.peers.Room(to)/wire.Lanes
}

// mayUse reports whether a shard may send one more entry or call. If not, it is flushed when its turn comes.
func (l *lane) mayUse(shard uint32, to cluster.NodeID, kind cargo) bool {
	s, t := l.core.slots[shard], &l.turn
	if t.slot == s && t.cargo == kind && l.shards.Outbox.Size(t.to) < t.until && l.shards.Outbox.Size(to) < t.until {
		return true
	}
	if l.hasRoom(to, kind) {
		return true
	}
	if !s.waits[kind] {
		s.waits[kind] = true
		if kind == entries {
			s.waitsSince = l.core.now.Mono
		}
		l.wishes = append(l.wishes, wish{slot: s, to: to, cargo: kind})
	}
	return false
}

func (l *lane) collectWishes() {
	for _, w := range l.wishes {
		b := l.core.backlogTo(w.to)
		b.waiting[w.cargo] = append(b.waiting[w.cargo], w.slot)
	}
	l.wishes = l.wishes[:0]
}

// linkWait returns how long entries have to wait for room at present.
func (c *Core) linkWait() (longest time.Duration) {
	for i := range c.backlogs {
		if waiting := c.backlogs[i].waiting[entries]; len(waiting) > 0 {
			longest = max(longest, c.now.Mono-waiting[0].waitsSince)
		}
	}
	return longest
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
	if c.backlogs[to].first() == cargoes {
		return nil
	}
	if c.peers.Down(to) {
		c.backlogs[to].disband()
		return nil
	}
	// Only acknowledgements make room, and a node that shares no shard with us sends none unasked.
	c.peers.Suspect(to)

	room := min(c.peers.Room(to), maxDrain)
	for i := range c.outboxes {
		room -= c.outboxes[i].Size(to)
	}
	for b := &c.backlogs[to]; room > 0 && b.first() < cargoes; b = &c.backlogs[to] {
		kind := b.first()
		s, share := b.waiting[kind][0], max(room/len(b.waiting[kind]), minTurn)
		b.waiting[kind] = b.waiting[kind][1:]
		room -= s.takeTurn(to, kind, share)
		if err := s.lane.collect(); err != nil {
			return err
		}
	}
	return nil
}

// takeTurn returns the bytes that the slot has sent to the node.
func (s *slot) takeTurn(to cluster.NodeID, kind cargo, share int) int {
	l := s.lane
	before := l.shards.Outbox.Size(to)
	l.turn, s.waits[kind] = turn{wish: wish{slot: s, to: to, cargo: kind}, until: before + share}, false
	s.touch()
	l.flush()
	l.turn = turn{}
	return l.shards.Outbox.Size(to) - before
}

// disband has the slots think again, as their link leads nowhere.
func (b *backlog) disband() {
	for kind, slots := range b.waiting {
		for _, s := range slots {
			s.waits[kind] = false
			s.touch()
		}
		b.waiting[kind] = nil
	}
}
