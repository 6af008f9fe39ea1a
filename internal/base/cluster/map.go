// Package cluster holds the plain facts that all parts of a node share: who
// the nodes are, where replicas should be, and where they are.
package cluster

// NodeID names a node for as long as the cluster exists. Zero is no node.
type NodeID uint16

// DiskID names one life of a node's directory. It is drawn at random when the
// directory is made, so a node that lost its data never passes for its old self.
type DiskID uint64

// Node is a member of the cluster.
type Node struct {
	ID   NodeID `json:"id"`
	Name string `json:"name"`
	Zone string `json:"zone"`
	// ClientAddr and PeerAddr are each a host and port.
	ClientAddr string `json:"client_addr"`
	PeerAddr   string `json:"peer_addr"`
	// Draining nodes are given no replicas, and lose those they have.
	Draining bool `json:"draining,omitempty"`
	// Gone nodes hold nothing, and have been silent for so long that nobody waits for them. The balancer says so, and takes it back.
	Gone bool `json:"gone,omitempty"`
	// Joining nodes have yet to vote in a shard, so all the others together can do without them. The balancer ends that.
	Joining bool `json:"joining,omitempty"`
	// Admitted is set for the last step of that, in format 10. Without it most of the others can do without the node.
	Admitted bool `json:"admitted,omitempty"`
	// FoundingDisk is the disk that the node founded the cluster with, or zero
	// if it joined later. Only that disk may create replicas out of nothing.
	FoundingDisk DiskID `json:"founding_disk,omitempty"`
}

// Placement says where one shard's replicas should be. The shard's owner moves
// them there, one at a time.
type Placement struct {
	// Nodes begins with the preferred owner.
	Nodes []NodeID `json:"nodes"`
	// Revision rises with each change of Nodes, from 0 at the founding. An
	// owner ignores a placement older than one that the shard has acted on.
	Revision uint64 `json:"revision,omitempty"`
}

// Map is the catalog's content at one moment. It is never changed once shared.
type Map struct {
	// ID tells this cluster from any other.
	ID       string `json:"id"`
	Revision uint64 `json:"revision"`
	Settings
	Formats Formats `json:"formats"`
	// Nodes is sorted by ID.
	Nodes []Node `json:"nodes"`
	// Placements and Founding are indexed by shard. Founding lists the nodes
	// that each shard started on, and never changes.
	Placements []Placement `json:"placements"`
	Founding   [][]NodeID  `json:"founding"`
	// Generations is indexed by shard, and empty while all are in generation 0.
	Generations []uint64 `json:"generations,omitempty"`
	// ReplicasBefore has what Replicas was raised from, by the latest generation at the time.
	ReplicasBefore map[uint64]int `json:"replicas_before,omitempty"`
	// Recoveries are the lineage's steps after ID, oldest first.
	Recoveries []Recovery `json:"recoveries,omitempty"`
	// Answered has the run of each node that answered the last of them.
	Answered map[NodeID]RunID `json:"answered,omitempty"`
	// Restore is set from when the cluster begins to be filled from a backup.
	Restore *Restore `json:"restore,omitempty"`
	// Predecessors is set from format 9 on. Read it through Replaced.
	Predecessors Predecessors `json:"predecessors,omitzero"`
	// Keepers is zero before format 9.
	Keepers Keepers `json:"keepers,omitzero"`
	// Trust is zero before format 9 too.
	Trust DiskTrust `json:"trust,omitzero"`
	// Retired closes the cluster to clients, as another takes its place.
	Retired bool `json:"retired,omitempty"`
}
