package cluster

import "slices"

// Meeting is what a node does about another map of its cluster, as far as their lineages say.
//
// A recovery needs every node's answer, and lists the runs that answered. So a disk that has none of those runs was
// given up by it, or is the original of a copy on which it was rehearsed. Nothing that the node can see tells which.
type Meeting int

// The first row that fits decides.
const (
	// SameLineage: the two are of one history.
	SameLineage Meeting = iota
	// Ancestor: the other lacks a recovery of ours, and has none of its own. It is ignored.
	Ancestor
	// Heir: the other has our recoveries and more, and a run of this disk answered the last. It is taken.
	Heir
	// Rival: to serve on could give an id two outcomes, and to follow could lose writes. The node halts for an operator.
	Rival
)

// Meet returns the row for another map. Ran reports whether a run was one of this node's disk.
func (m *Map) Meet(other *Map, self NodeID, ran func(RunID) bool) Meeting {
	switch shared := m.SharedRecoveries(other); {
	case shared == len(m.Recoveries) && shared == len(other.Recoveries):
		return SameLineage
	case shared == len(other.Recoveries):
		return Ancestor
	case shared == len(m.Recoveries) && ran(other.Answered[self]):
		return Heir
	default:
		return Rival
	}
}

// SharedRecoveries counts those that two lineages have before they part.
func (m *Map) SharedRecoveries(other *Map) (shared int) {
	for shared < min(len(m.Recoveries), len(other.Recoveries)) && m.Recoveries[shared] == other.Recoveries[shared] {
		shared++
	}
	return shared
}

// Extend adds a recovery to the lineage of a map that is not yet shared. It reports false, and changes nothing, unless every node has answered.
func (m *Map) Extend(step Recovery, answered map[NodeID]RunID) bool {
	if slices.ContainsFunc(m.Nodes, func(n Node) bool { return answered[n.ID] == 0 }) {
		return false
	}
	m.Recoveries, m.Answered = append(slices.Clone(m.Recoveries), step), answered
	return true
}

// Greeting is what each packet says of its sender's lineage. It is zero before any recovery.
type Greeting struct {
	// Last is the id of the last recovery.
	Last uint64
	// Welcome is the receiver's run that answered it, mixed with the id of the recovery before.
	Welcome uint64
}

// Greet returns the greeting for packets to a node.
func (m *Map) Greet(to NodeID) Greeting {
	if len(m.Recoveries) == 0 {
		return Greeting{}
	}
	return Greeting{Last: m.recoveryID(1), Welcome: uint64(m.Answered[to]) ^ m.recoveryID(2)}
}

// Hears reports whether a packet may be read. Nodes of two lineages exchange none, but for the runs that
// answered a recovery, while its map spreads: the shards that it leaves alone serve on meanwhile.
func (m *Map) Hears(g Greeting, from NodeID, theirs, ours RunID) bool {
	return g.Last == m.recoveryID(1) ||
		g.Last == m.recoveryID(2) && m.Answered[from] == theirs ||
		m.Precedes(g, ours)
}

// Precedes reports whether a packet's sender has the next recovery, which our run has answered.
func (m *Map) Precedes(g Greeting, ours RunID) bool {
	return g.Welcome == uint64(ours)^m.recoveryID(1)
}

// recoveryID counts from the last, which is 1. Before the first it is 0.
func (m *Map) recoveryID(back int) uint64 {
	if back > len(m.Recoveries) {
		return 0
	}
	return m.Recoveries[len(m.Recoveries)-back].ID
}
