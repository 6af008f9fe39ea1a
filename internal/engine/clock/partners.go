package clock

import (
	"cmp"
	"math/rand/v2"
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
	node cluster.NodeID
	// ours is set if we drew it. It last said that it had drawn us at drewAt, and was last heard at heardAt.
	ours            bool
	drewAt, heardAt int64
	// greet is set if it has only now been heard, and should not wait for a heartbeat.
	greet bool
}

type partners struct {
	all []partner
	// draws counts the times that the node has drawn anew, and turn is the partner whose turn for a table is next.
	draws, turn int
	// next is when the next heartbeat is. Due has the partners that get a table in this round, and encoded is scratch space.
	next    time.Duration
	due     []cluster.NodeID
	encoded []byte
}

// draw ranks the nodes at random, but always alike, so that a change of the map changes few partners.
func (p *partners) draw(t *table) {
	rank := func(r *row) uint64 {
		return rand.NewPCG(uint64(t.own.boot)<<32+uint64(p.draws), uint64(r.node)).Uint64()
	}
	others := slices.Clone(t.rows[:len(t.rows)-1])
	slices.SortFunc(others, func(a, b *row) int { return cmp.Compare(rank(a), rank(b)) })
	for i := range p.all {
		p.all[i].ours = false
	}
	for _, r := range others[:min(drawn, len(others))] {
		p.add(r.node).ours = true
	}
}

func (p *partners) find(node cluster.NodeID) *partner {
	for i := range p.all {
		if p.all[i].node == node {
			return &p.all[i]
		}
	}
	return nil
}

func (p *partners) add(node cluster.NodeID) *partner {
	if known := p.find(node); known != nil {
		return known
	}
	p.all = append(p.all, partner{node: node})
	return &p.all[len(p.all)-1]
}

// Hear takes a peer's note, from a packet that has completed a round trip of this length.
func (c *Clock) Hear(from cluster.NodeID, note Note, trip time.Duration) {
	if note.Drawn {
		c.partners.add(from).drewAt = c.own.mono
	}
	if p := c.partners.find(from); p != nil {
		p.greet, p.heardAt = p.greet || !c.lately(p.heardAt), c.own.mono
	}
	if len(note.Table) > 0 && c.byID[from] != nil {
		c.merge(note.Table, trip)
	}
}

func (c *Clock) lately(at int64) bool { return at != 0 && c.own.mono-at <= c.patience }

// Due appends the nodes that must be sent a packet in this round.
func (c *Clock) Due(nodes []cluster.NodeID) []cluster.NodeID {
	p := &c.partners
	p.due = p.due[:0]
	if beat := c.now.Mono.Truncate(timeout.Heartbeat); beat >= p.next {
		nodes = c.beat(nodes, beat)
	}
	for i := range p.all {
		if next := &p.all[i]; next.greet {
			nodes, p.due, next.greet = append(nodes, next.node), append(p.due, next.node), false
		}
	}
	return nodes
}

// beat appends all partners, and picks those that get the table.
func (c *Clock) beat(nodes []cluster.NodeID, beat time.Duration) []cluster.NodeID {
	p := &c.partners
	// All that it drew may be away, while half of the nodes are not.
	if c.Lost() >= timeout.Longest && beat.Truncate(timeout.Longest) >= p.next {
		p.draws++
		p.draw(&c.table)
	}
	p.next = beat + timeout.Heartbeat
	p.all = slices.DeleteFunc(p.all, func(p partner) bool { return !p.ours && !c.lately(p.drewAt) })
	first := p.turn
	for i := range p.all {
		next := p.all[(first+i)%len(p.all)]
		nodes = append(nodes, next.node)
		if c.scale == 1 || len(p.due) < fanOut && c.lately(next.heardAt) {
			p.due, p.turn = append(p.due, next.node), (first+i+1)%len(p.all)
		}
	}
	return nodes
}

// NoteFor returns the note for a packet of this round, after Due.
func (c *Clock) NoteFor(to cluster.NodeID) (note Note) {
	p := &c.partners
	if known := p.find(to); known != nil {
		note.Drawn = known.ours
	}
	if slices.Contains(p.due, to) {
		p.encoded = c.appendTable(p.encoded[:0], to)
		note.Table = p.encoded
	}
	return note
}
