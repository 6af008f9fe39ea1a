// Package membership says which replicas make up a shard, and plans the steps
// that take them to where the shard should be.
package membership

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// ReplicaID is a replica's Raft id: a serial number that its shard never uses
// again, and the node that holds it. A later replica has a higher id.
type ReplicaID uint64

func newReplicaID(serial uint64, node cluster.NodeID) ReplicaID {
	return ReplicaID(serial<<16 | uint64(node))
}

// Node returns the node that holds the replica.
func (id ReplicaID) Node() cluster.NodeID { return cluster.NodeID(id) }

func (id ReplicaID) serial() uint64 { return uint64(id >> 16) }

// generationShift leaves each generation 16 million serial numbers, and as many terms.
const generationShift = 24

// Generation returns how often, at most, the replica's shard had been founded anew.
func (id ReplicaID) Generation() uint64 { return id.serial() >> generationShift }

// FirstTerm returns the term that a generation starts in. Routes to its owners are thus newer than any before.
func FirstTerm(generation uint64) uint64 { return generation << generationShift }

func (id ReplicaID) String() string { return fmt.Sprintf("%d@%d", id.serial(), id.Node()) }

// Role is a member's part in decisions.
type Role uint8

// While any member is Incoming or Outgoing the group is joint: a decision needs
// a majority both of the voters before the change and of those after it.
const (
	Learner Role = iota
	Voter
	Incoming
	Outgoing
)

// Member is one replica of a shard.
type Member struct {
	ID ReplicaID
	// Disk is the only disk that may ever hold this replica. A node that lost
	// its disk has forgotten its votes, so it comes back as another member.
	Disk cluster.DiskID
	Role Role
}

// sidelinedVoter is how format 5 encoded a voter that had long been away. It is a voter like any other.
const sidelinedVoter = Outgoing + 1

// Votes reports whether the member has a vote.
func (m Member) Votes() bool { return m.Role != Learner }

// Group is a shard's replicated membership. It is never changed in place.
type Group struct {
	Members    []Member
	LastSerial uint64
	// Placement is the newest that the shard has acted on. An owner with an
	// older view of the catalog therefore cannot undo a move.
	Placement cluster.Placement
	// Refill is empty before format 10.
	Refill Refill
}

// lostDisk is a disk that no node runs on. Zero would not do, as that is the disk of any node out of contact.
const lostDisk = ^cluster.DiskID(0)

// Found returns the group that a shard starts with.
func Found(m *cluster.Map, shard uint32) Group {
	group := Group{Placement: cluster.Placement{Nodes: m.Founding[shard]}}
	for _, id := range m.Founding[shard] {
		// A founder that has since left keeps its seat until it is replaced like any lost disk.
		node, listed := m.Node(id)
		if !listed {
			node.FoundingDisk = lostDisk
		}
		group.LastSerial++
		member := Member{ID: newReplicaID(group.LastSerial, id), Disk: node.FoundingDisk, Role: Voter}
		group.Members = append(group.Members, member)
	}
	return group
}

// Refound returns the group that a later generation starts with: one voter, which brings in the rest as in
// any move. All earlier replicas count as removed, and no message passes between them and the new ones.
func Refound(generation uint64, node cluster.NodeID, disk cluster.DiskID) Group {
	serial := generation<<generationShift + 1
	return Group{Members: []Member{{ID: newReplicaID(serial, node), Disk: disk, Role: Voter}}, LastSerial: serial}
}

// Member returns the member with the given id.
func (g *Group) Member(id ReplicaID) (Member, bool) {
	for _, m := range g.Members {
		if m.ID == id {
			return m, true
		}
	}
	return Member{}, false
}

// On returns the member that lives on the given disk of a node.
func (g *Group) On(node cluster.NodeID, disk cluster.DiskID) (Member, bool) {
	for _, m := range g.Members {
		if m.ID.Node() == node && m.Disk == disk {
			return m, true
		}
	}
	return Member{}, false
}

// Nodes returns those of the members.
func (g *Group) Nodes() (nodes []cluster.NodeID) {
	for _, m := range g.Members {
		nodes = append(nodes, m.ID.Node())
	}
	return nodes
}

// Removed reports whether id was a member once and is none now.
func (g *Group) Removed(id ReplicaID) bool {
	_, member := g.Member(id)
	return !member && id.serial() <= g.LastSerial
}

// Joint reports whether the group is between two sets of voters.
func (g *Group) Joint() bool {
	return slices.ContainsFunc(g.Members, func(m Member) bool { return m.Role == Incoming || m.Role == Outgoing })
}

// HasMajority reports whether the members that pass the test could decide alone.
func (g *Group) HasMajority(test func(Member) bool) bool { return g.Spare(test) >= 0 }

// Spare returns how many of the members that pass the test could be lost, with the
// rest still a majority. It is negative if they are none to begin with.
func (g *Group) Spare(test func(Member) bool) int {
	var before, after int
	for _, m := range g.Members {
		if !m.Votes() {
			continue
		}
		vote := -1
		if test(m) {
			vote = 1
		}
		if m.Role != Incoming {
			before += vote
		}
		if m.Role != Outgoing {
			after += vote
		}
	}
	return (min(before, after)+1)/2 - 1
}

// Append appends the group's encoding to buf.
func (g *Group) Append(buf []byte) []byte {
	buf = codec.AppendUint(buf, len(g.Members)+len(g.Refill.Avoided))
	members := slices.Clip(g.Members)
	for _, node := range g.Refill.Avoided {
		members = append(members, Member{ID: ReplicaID(node), Disk: cluster.DiskID(g.Refill.Successor), Role: avoidedNode})
	}
	for _, m := range members {
		buf = codec.AppendUint(buf, m.ID)
		buf = codec.AppendFixed(buf, uint64(m.Disk))
		buf = codec.AppendUint(buf, m.Role)
	}
	buf = codec.AppendUint(buf, g.LastSerial)
	buf = codec.AppendUint(buf, g.Placement.Revision)
	buf = codec.AppendUint(buf, len(g.Placement.Nodes))
	for _, node := range g.Placement.Nodes {
		buf = codec.AppendUint(buf, node)
	}
	return buf
}

// ReadGroup reads what Append wrote.
func ReadGroup(r *codec.Reader) Group {
	var g Group
	for range r.Count() {
		m := Member{ID: ReplicaID(r.Uint()), Disk: cluster.DiskID(r.Fixed()), Role: Role(r.Uint())}
		if m.Role == avoidedNode {
			g.Refill = Refill{ReplicaID(m.Disk), append(g.Refill.Avoided, m.ID.Node())}
			continue
		}
		if m.Role == sidelinedVoter {
			m.Role = Voter
		}
		if m.Role > Outgoing {
			r.Fail()
		}
		g.Members = append(g.Members, m)
	}
	g.LastSerial = r.Uint()
	g.Placement.Revision = r.Uint()
	for range r.Count() {
		g.Placement.Nodes = append(g.Placement.Nodes, cluster.NodeID(r.Uint()))
	}
	return g
}
