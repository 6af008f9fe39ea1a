package membership

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Beside a voter that has lost its disk, a rebooted replica asks every node, since the two may have moved the shard. It would
// wait for a gone node for good. So in format 10 the shard promises not to move to the gone nodes during a refill, and takes that
// back only once the voters that could rely on it know better. See journal/bugs/early-removal-spoils-the-old-disk.md.

// Refill is that promise. The zero value promises nothing.
type Refill struct {
	// Successor is the member that is to replace a lost voter on the same node.
	Successor ReplicaID
	// Avoided are the nodes that get no member. They are in order, and never changed in place.
	Avoided []cluster.NodeID
}

// avoidedNode is how Refill is encoded: each node as one more member with this role, and with the successor as its disk.
const avoidedNode = sidelinedVoter + 1

// Avoids reports whether the promise covers a node.
func (r Refill) Avoids(node cluster.NodeID) bool { return slices.Contains(r.Avoided, node) }

// KeepsRefill reports whether a group that some member has logged leaves g's promise standing. It may be from before the promise.
func (g *Group) KeepsRefill(logged *Group) bool {
	_, kept := logged.Member(g.Refill.Successor)
	return logged.LastSerial < g.Refill.Successor.serial() || kept && logged.LastSerial <= g.LastSerial
}

// successor returns a learner whose node has a voter on another disk.
func (g *Group) successor() (ReplicaID, bool) {
	if _, member := g.Member(g.Refill.Successor); member {
		return g.Refill.Successor, true
	}
	for _, m := range g.Members {
		replaced := func(lost Member) bool { return lost.Votes() && lost.ID.Node() == m.ID.Node() }
		if !m.Votes() && slices.ContainsFunc(g.Members, replaced) {
			return m.ID, true
		}
	}
	return 0, false
}

// refillFor returns the promise that g should have, which covers at least the nodes that it does.
func (s *Situation) refillFor(g *Group) Refill {
	successor, refilling := g.successor()
	if !refilling || !s.AvoidsGoneNodes {
		return g.Refill
	}
	gone := slices.DeleteFunc(s.GoneNodes(), func(node cluster.NodeID) bool { return slices.Contains(g.Nodes(), node) })
	if avoided := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.Refill.Avoided, gone)))); len(avoided) > 0 {
		return Refill{successor, avoided}
	}
	return Refill{}
}

// tendRefill returns a step that only widens the promise, or that ends one whose refill was called off.
//
// The replaced disk may have run again for that. With one other voter it could then make a move that the rest never hear of.
// If that voter's disk were put back, the rest would take the promise for good. So all of them must have logged its end first.
func (s *Situation) tendRefill() Step {
	now := s.Group.Refill
	if next := s.refillFor(s.Group); next.Successor != now.Successor || len(next.Avoided) != len(now.Avoided) {
		return s.change(func(*Group) {})
	}
	mayRelyOnIt := func(m Member) bool { return m.Votes() && m.ID.Node() != now.Successor.Node() && !s.HasLoggedGroup(m) }
	if _, refilling := s.Group.successor(); refilling || now.Successor == 0 || slices.ContainsFunc(s.Group.Members, mayRelyOnIt) {
		return Step{}
	}
	return s.change(func(g *Group) { g.Refill = Refill{} })
}
