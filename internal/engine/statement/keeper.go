package statement

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// kept is what a node holds for others. It is never written to the disk.
type kept struct {
	statements map[ends]held
	// withdrawals counts those of each author.
	withdrawals map[cluster.NodeID]uint64
}

type ends struct{ author, peer cluster.NodeID }

type held struct {
	id        uint64
	positions positions
}

// ticket is another after each of the author's withdrawals, and after each start of this node.
func (t *Table) ticket(author cluster.NodeID) uint64 { return t.nonce + t.kept.withdrawals[author] }

func (t *Table) drop(author cluster.NodeID, m message) {
	delete(t.kept.statements, ends{author, m.peer})
	t.kept.withdrawals[author]++
	t.send(author, message{kind: withdrawn, peer: m.peer, id: m.id})
}

// serve takes an offer, a deposit or a question.
func (t *Table) serve(from cluster.NodeID, m message) {
	switch h := t.held(from, m.peer); {
	case m.kind == ask:
		runs := slices.DeleteFunc(m.runs, func(run Run) bool { return t.heeded(run.Node) != run.Nonce })
		t.send(from, message{kind: tell, peer: m.peer, id: m.id, own: h.positions, peers: t.held(m.peer, from).positions, runs: runs})
	case m.kind == offer && h.id != m.id:
		t.send(from, message{kind: want, peer: m.peer, ticket: t.ticket(from)})
	case m.kind == deposit && m.ticket == t.ticket(from):
		// An author that has rebooted leaves out its replicas in doubt, and those need what its last run stated.
		maps.Copy(h.positions, m.own)
		t.kept.statements[ends{from, m.peer}] = held{id: m.id, positions: h.positions}
	}
}

// Kept counts the replicas' positions in all the statements that this node holds for others.
func (t *Table) Kept() (count int) {
	for _, h := range t.kept.statements {
		count += len(h.positions)
	}
	return count
}

// KeptAbout returns, by author, the peers that those statements are about, in no order.
func (t *Table) KeptAbout() map[cluster.NodeID][]cluster.NodeID {
	peers := map[cluster.NodeID][]cluster.NodeID{}
	for link := range t.kept.statements {
		peers[link.author] = append(peers[link.author], link.peer)
	}
	return peers
}

func (t *Table) held(author, peer cluster.NodeID) held {
	if h, ok := t.kept.statements[ends{author, peer}]; ok {
		return h
	}
	return held{positions: positions{}}
}
