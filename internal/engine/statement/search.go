package statement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// search has what the keepers have told a node in doubt.
type search struct {
	// id tells the answers from any that were given before the doubt began.
	id    uint64
	found map[subject]*finding
}

// subject is a replica whose node has closed its link to a peer.
type subject struct {
	shard   uint32
	replica membership.ReplicaID
	peer    cluster.NodeID
}

type finding struct {
	holders  []cluster.NodeID
	furthest Position
}

// Ask asks the keepers for the statements that this node and a peer have made about each other.
func (t *Table) Ask(peer cluster.NodeID) {
	if t.keepers.InForce() {
		t.tellKeepers(message{kind: ask, peer: peer, id: t.search.id})
	}
}

func (t *Table) noteFound(from cluster.Keeper, m message) {
	if m.id != t.search.id || t.isEnd(from, m.peer) || !slices.Contains(t.keepers.List, from) {
		return
	}
	t.search.add(from.Node, m.own, m.peer)
	t.search.add(from.Node, m.peers, t.self.Node)
}

func (s *search) add(keeper cluster.NodeID, statement positions, peer cluster.NodeID) {
	if s.found == nil {
		s.found = map[subject]*finding{}
	}
	for shard, p := range statement {
		key := subject{shard, p.Replica, peer}
		f := s.found[key]
		if f == nil {
			f = &finding{furthest: p}
			s.found[key] = f
		}
		if f.furthest = f.furthest.furthest(p); !slices.Contains(f.holders, keeper) {
			f.holders = append(f.holders, keeper)
		}
	}
}

// Find returns a position beyond which two replicas of a shard have decided nothing together, if the statement of
// either may be used. It only reads, so many goroutines may call it between changes to the table.
func (t *Table) Find(shard uint32, own, absent membership.ReplicaID) (Position, bool) {
	for _, key := range [...]subject{{shard, own, absent.Node()}, {shard, absent, own.Node()}} {
		if f := t.search.found[key]; f != nil && 2*len(f.holders) > len(t.keepers.List) {
			return f.furthest, true
		}
	}
	return Position{}, false
}
