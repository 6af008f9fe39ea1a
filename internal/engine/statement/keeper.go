package statement

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// kept is what a node holds for others. It is never written to the disk.
type kept struct {
	// statements hold for every disk of the peer, and partial ones for all but one.
	statements, partial map[ends]held
	// withdrawals counts those of each author.
	withdrawals map[cluster.NodeID]uint64
}

type ends struct{ author, peer cluster.NodeID }

type held struct {
	id        uint64
	except    diskTag
	positions positions
}

// ticket is another after each of the author's withdrawals, and after each start of this node.
func (t *Table) ticket(author cluster.NodeID) uint64 { return t.nonce + t.kept.withdrawals[author] }

// drop leaves nothing that holds for the disk which the author is about to listen to. If that is named, the rest stays.
func (t *Table) drop(author cluster.NodeID, m message) {
	link, rest := ends{author, m.peer}, t.held(author, m.peer, m.disk)
	maps.Copy(rest.positions, t.kept.statements[link].positions)
	delete(t.kept.statements, link)
	delete(t.kept.partial, link)
	if m.disk != 0 && len(rest.positions) > 0 {
		t.kept.partial[link] = held{except: m.disk, positions: rest.positions}
	}
	t.kept.withdrawals[author]++
	t.send(author, message{kind: withdrawn, peer: m.peer, id: m.id})
}

// serve takes an offer, a deposit or a question.
func (t *Table) serve(from cluster.NodeID, m message) {
	switch h := t.held(from, m.peer, m.disk); {
	case m.kind == ask:
		runs := slices.DeleteFunc(m.runs, func(run Run) bool { return t.heeded(run.Node) != run.Nonce })
		own, peers := t.holdingFor(from, m.peer, m.disk), t.holdingFor(m.peer, from, 0)
		t.send(from, message{kind: tell, peer: m.peer, disk: m.disk, id: m.id, own: own, peers: peers, runs: runs})
	case m.kind == offer && h.id != m.id:
		t.send(from, message{kind: want, peer: m.peer, disk: m.disk, ticket: t.ticket(from)})
	case m.kind == deposit && m.ticket == t.ticket(from):
		// An author that has rebooted leaves out its replicas in doubt, and those need what its last run stated.
		maps.Copy(h.positions, m.own)
		t.kept.leavingOut(m.disk)[ends{from, m.peer}] = held{id: m.id, except: m.disk, positions: h.positions}
	}
}

// holdingFor returns what an author has stated about one disk of a peer, or about all of them if that is 0.
func (t *Table) holdingFor(author, peer cluster.NodeID, disk diskTag) positions {
	link, stated := ends{author, peer}, positions{}
	if h := t.kept.partial[link]; disk != 0 && h.except != disk {
		maps.Copy(stated, h.positions)
	}
	maps.Copy(stated, t.kept.statements[link].positions)
	return stated
}

// Kept counts the replicas' positions in all the whole statements that this node holds for others.
func (t *Table) Kept() (count int) {
	for _, h := range t.kept.statements {
		count += len(h.positions)
	}
	return count
}

// KeptAbout returns, by author, the peers that it holds whole statements about, and those that it holds partial ones about.
func (t *Table) KeptAbout() (whole, partial map[cluster.NodeID][]cluster.NodeID) {
	list := func(statements map[ends]held) map[cluster.NodeID][]cluster.NodeID {
		peers := map[cluster.NodeID][]cluster.NodeID{}
		for link := range statements {
			peers[link.author] = append(peers[link.author], link.peer)
		}
		return peers
	}
	return list(t.kept.statements), list(t.kept.partial)
}

func (k *kept) leavingOut(disk diskTag) map[ends]held {
	if disk == 0 {
		return k.statements
	}
	return k.partial
}

// held returns the statement that leaves out just that disk.
func (t *Table) held(author, peer cluster.NodeID, except diskTag) held {
	if h, ok := t.kept.leavingOut(except)[ends{author, peer}]; ok && h.except == except {
		return h
	}
	return held{positions: positions{}}
}
