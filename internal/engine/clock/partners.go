package clock

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A node's partners are the eight that it draws, and those that drew it. In a small cluster that is all, and each gets the table
// with every heartbeat. In a large one they get heartbeats too, which date the tables, but only two in turn get a table.
const drawn, fanOut = smallCluster - 1, 2

// Note is a clock's part of a packet. It is zero in most.
type Note struct {
	// Drawn asks the receiver for its tables.
	Drawn bool
	// Table is good until the next NoteFor, or as long as its packet.
	Table []byte
}

type partner struct {
	// ours is set if we drew it. It last said that it had drawn us at drewAt, and was last heard at heardAt.
	ours            bool
	drewAt, heardAt int64
	// owed is set while its next packet is to have the table.
	owed bool
}

func (t *table) draw() {
	left := drawn
	for _, i := range t.random.Perm(len(t.all)) {
		r := t.all[i]
		if r.ours = left > 0 && r != t.own && slices.Contains(t.rows, r); r.ours {
			left--
		}
	}
}

// Hear takes a peer's note, from a packet that has completed a round trip of this length.
func (c *Clock) Hear(from cluster.NodeID, note Note, trip time.Duration) {
	r := c.byID[from]
	if r == nil {
		return
	}
	if note.Drawn {
		r.drewAt = c.own.mono
	}
	if c.isPartner(r) && !c.lately(r.heardAt) {
		r.owed, c.greeted = true, append(c.greeted, from) // It may be waiting for the time.
	}
	if r.heardAt = c.own.mono; len(note.Table) > 0 {
		c.merge(note.Table, trip)
	}
}

func (t *table) lately(at int64) bool  { return at != 0 && t.own.mono-at <= t.patience }
func (t *table) isPartner(r *row) bool { return r.ours || t.lately(r.drewAt) }

// IsPartner reports whether a node is one of this node's partners.
func (c *Clock) IsPartner(node cluster.NodeID) bool {
	r := c.byID[node]
	return r != nil && c.isPartner(r)
}

// Due appends the nodes that must be sent a packet in this round.
func (c *Clock) Due(nodes []cluster.NodeID) []cluster.NodeID {
	nodes, c.greeted = append(nodes, c.greeted...), nil
	beat := c.now.Mono.Truncate(timeout.Heartbeat)
	if beat < c.nextBeat {
		return nodes
	}
	if c.Lost() >= timeout.Longest && beat.Truncate(timeout.Longest) >= c.nextBeat {
		c.draw() // All that it drew may be away, while half of the nodes are not.
	}
	c.nextBeat = beat + timeout.Heartbeat
	first, tables := c.turn, 0
	for i := range c.all {
		if r := c.all[(first+i)%len(c.all)]; c.isPartner(r) {
			if nodes = append(nodes, r.node); c.scale == 1 || tables < fanOut && c.lately(r.heardAt) {
				r.owed, tables, c.turn = true, tables+1, (first+i+1)%len(c.all)
			}
		}
	}
	return nodes
}

// NoteFor returns the note for a packet that is sent now.
func (c *Clock) NoteFor(to cluster.NodeID) Note {
	r := c.byID[to]
	if r == nil || !r.owed {
		return Note{Drawn: r != nil && r.ours}
	}
	r.owed, c.encoded = false, c.appendTable(c.encoded[:0], to)
	return Note{Drawn: r.ours, Table: c.encoded}
}
