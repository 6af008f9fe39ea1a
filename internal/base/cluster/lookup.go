package cluster

import (
	"cmp"
	"slices"
)

// Node returns the node with the given id.
func (m *Map) Node(id NodeID) (Node, bool) {
	i, found := slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int {
		return cmp.Compare(n.ID, id)
	})
	if !found {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// NodeNamed returns the node with the given name.
func (m *Map) NodeNamed(name string) (Node, bool) {
	i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// Placed returns the nodes that some shard is placed on.
func (m *Map) Placed() map[NodeID]bool {
	placed := make(map[NodeID]bool, len(m.Nodes))
	for _, p := range m.Placements {
		for _, id := range p.Nodes {
			placed[id] = true
		}
	}
	return placed
}

// Present returns the nodes that are not gone, and self in any case, as it runs. Self may be 0.
func (m *Map) Present(self NodeID) []Node {
	gone := func(n Node) bool { return n.Gone && n.ID != self }
	if !slices.ContainsFunc(m.Nodes, gone) {
		return m.Nodes
	}
	return slices.DeleteFunc(slices.Clone(m.Nodes), gone)
}
