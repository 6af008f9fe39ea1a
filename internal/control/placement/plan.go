package placement

import "github.com/parcelwise/waybill/internal/base/cluster"

// Status is what the planner may do with a node.
type Status uint8

const (
	// Up nodes take their share.
	Up Status = iota
	// Down nodes are expected back: they keep what they have and get nothing new.
	Down
	// Leaving nodes lose all their replicas.
	Leaving
)

// Node is a node as the planner sees it.
type Node struct {
	ID     cluster.NodeID
	Zone   string
	Status Status
}

// Shard is a shard as the planner sees it.
type Shard struct {
	// Nodes is its placement, the preferred owner first.
	Nodes []cluster.NodeID
	// Owner is zero if it has none. Only an owner can carry out a move.
	Owner cluster.NodeID
	// Moving is true until the shard has reached its placement. Arriving lists
	// the nodes that it still has to be copied to.
	Moving   bool
	Arriving []cluster.NodeID
	// NoRoom lists the nodes whose disks can't take it, and Departing those that hold it only until it has moved.
	NoRoom, Departing []cluster.NodeID
	// Missing lists its voters that don't count.
	Missing []cluster.NodeID
	// Pinned shards were placed by hand, and move only off leaving nodes.
	Pinned bool
	// Load is in requests a second.
	Load float64
}

// View is all that a plan is made from.
type View struct {
	Nodes      []Node
	Shards     []Shard
	Replicas   int
	OwnerZones cluster.Zones
	// Slow has the nodes that leave their shards to their peers for now.
	Slow map[cluster.NodeID]bool
	// Full has the nodes that have lately had no room for some shard. They keep what they hold, and get more only if no other node can take it.
	Full map[cluster.NodeID]bool
	// Capacity has how many replicas would fill each node's disk, where that is known.
	Capacity map[cluster.NodeID]float64
	// Dismissed has the nodes that an operator wants emptied. Only for those is a disk filled as far as it will go.
	Dismissed map[cluster.NodeID]bool
	// MovesPerNode bounds the copies that a node sends and receives at a time.
	MovesPerNode int
	// RepairOnly leaves uneven counts and loads as they are.
	RepairOnly bool
}

// Change gives a shard a new placement, which differs from its last in one
// node, in all of them, or only in order.
type Change struct {
	Shard uint32
	Nodes []cluster.NodeID
}

// Next returns the changes to make now. Made again and again, with the moves
// finishing in between, they come to an end at a good layout.
func Next(v View) []Change {
	l := newLayout(v)
	waiting := l.repair()
	waiting = l.homeOwners() || waiting
	if !waiting && !v.RepairOnly {
		if uneven := l.evenReplicas(); !uneven {
			l.evenOwners()
		}
	}
	return l.changes
}
