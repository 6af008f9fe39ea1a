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
	// heeds has the runs that each keeper last said that it heeds.
	heeds map[cluster.NodeID][]Run
}

// Run is one life of a node's process.
type Run struct {
	Node  cluster.NodeID
	Nonce uint64
}

// subject is a replica whose node has closed its link to a peer. Disk is 0 if that holds for all the peer's disks.
type subject struct {
	shard   uint32
	replica membership.ReplicaID
	peer    cluster.NodeID
	disk    diskTag
}

type finding struct {
	holders  []cluster.NodeID
	furthest Position
}

// Ask asks the keepers for the statements that this node and a peer have made about each other.
// Unless disk is 0, a statement need hold only for that disk of the peer. The fellows are the nodes whose words the replicas may have.
func (t *Table) Ask(peer cluster.NodeID, disk cluster.DiskID, fellows []cluster.NodeID) {
	question := message{kind: ask, peer: peer, disk: tagOf(disk), id: t.search.id}
	for _, node := range fellows {
		if nonce := t.heeded(node); nonce != 0 {
			question.runs = append(question.runs, Run{node, nonce})
		}
	}
	if t.keepers.InForce() {
		t.tellKeepers(question)
	}
}

func (t *Table) noteFound(from cluster.Keeper, m message) {
	if m.id != t.search.id || t.isEnd(from, m.peer) || !slices.Contains(t.keepers.List, from) {
		return
	}
	if t.search.found == nil {
		t.search.found, t.search.heeds = map[subject]*finding{}, map[cluster.NodeID][]Run{}
	}
	t.search.heeds[from.Node] = m.runs
	t.search.add(from.Node, m.own, m.peer, m.disk)
	t.search.add(from.Node, m.peers, t.self.Node, 0)
}

func (s *search) add(keeper cluster.NodeID, statement positions, peer cluster.NodeID, disk diskTag) {
	for shard, p := range statement {
		key := subject{shard, p.Replica, peer, disk}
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
//
// The witnesses are the nodes that have answered for the shard. One of them may run on a disk from a copy of the
// cluster, which the absent voter could have told. So a keeper counts only if it heeds the same runs of them as we do.
func (t *Table) Find(shard uint32, own membership.ReplicaID, absent membership.Member, witnesses []cluster.NodeID) (Position, bool) {
	disagrees := func(keeper cluster.NodeID) bool {
		return slices.ContainsFunc(witnesses, func(node cluster.NodeID) bool {
			return !slices.Contains(t.search.heeds[keeper], Run{node, t.heeded(node)})
		})
	}
	peer := absent.ID.Node()
	for _, key := range [...]subject{{shard, own, peer, 0}, {shard, absent.ID, own.Node(), 0}, {shard, own, peer, tagOf(absent.Disk)}} {
		f := t.search.found[key]
		if f == nil {
			continue
		}
		if holders := slices.DeleteFunc(slices.Clone(f.holders), disagrees); 2*len(holders) > len(t.keepers.List) {
			return f.furthest, true
		}
	}
	return Position{}, false
}
