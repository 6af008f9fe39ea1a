package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// State is all that the catalog holds: the map, and what only the control plane
// needs. It is one value in etcd, on disk and on the wire, and is never changed
// once shared.
type State struct {
	cluster.Map
	// LastNode is the highest node id ever given out.
	LastNode cluster.NodeID `json:"last_node"`
	// Seats are the nodes that should run an etcd member.
	Seats []cluster.NodeID `json:"seats"`
	// Pins lists the shards that an operator placed by hand, and at which Revision.
	Pins    map[uint32]uint64 `json:"pins,omitempty"`
	Charter Charter           `json:"charter"`
	// LastCut is the cluster time of the latest backup that has said so.
	LastCut uint64 `json:"last_cut,omitempty"`
	// Issuers has the edit that issued each generation in use, as numbers alone don't order those of two charters. An edit by 1.0.0 empties it.
	Issuers map[uint64]Issuer `json:"issuers,omitempty"`

	encoded []byte
}

// Issuer is an edit that issued a generation.
type Issuer struct {
	Charter  string `json:"charter"`
	Revision uint64 `json:"revision"`
	// Time is the cluster time of a recovery, and 0 for a restore.
	Time uint64 `json:"time,omitempty"`
}

// Charter is how the etcd cluster began.
type Charter struct {
	ID string `json:"id"`
	// Revision is that of the first State in it.
	Revision uint64 `json:"revision"`
	// Peers lists the first members as etcd wants them, and Tickets the only
	// directories that may be those members.
	Peers   string   `json:"peers"`
	Tickets []string `json:"tickets"`
	// Earlier has the charters that this one descends from, each with the last revision of it that was kept.
	Earlier map[string]uint64 `json:"earlier,omitempty"`
}

// Place sends a shard to the given nodes. It is for use inside an edit.
func (s *State) Place(shard uint32, nodes []cluster.NodeID) {
	if p := &s.Placements[shard]; !slices.Equal(p.Nodes, nodes) {
		*p = cluster.Placement{Nodes: slices.Clone(nodes), Revision: p.Revision + 1}
	}
}

// NewGeneration gives shards a generation above any that was ever issued, and above floor. It is for use inside an edit.
func (s *State) NewGeneration(shards []uint32, floor uint64) uint64 {
	generations := make([]uint64, s.Shards)
	copy(generations, s.Generations)
	next := max(slices.Max(generations), floor) + 1
	for _, shard := range shards {
		generations[shard] = next
	}
	issuers := map[uint64]Issuer{next: {Charter: s.Charter.ID, Revision: s.Revision + 1}}
	for generation, issuer := range s.Issuers {
		if slices.Contains(generations, generation) {
			issuers[generation] = issuer
		}
	}
	s.Generations, s.Issuers = generations, issuers
	return next
}

// NewRecovery is NewGeneration for a recovery, which is made at the cluster time now.
func (s *State) NewRecovery(shards []uint32, floor, now uint64) uint64 {
	next := s.NewGeneration(shards, floor)
	issuer := s.Issuers[next]
	issuer.Time = now
	s.Recoveries = append(slices.Clone(s.Recoveries), cluster.Recovery{ID: identity.Random(), Generation: next})
	s.Issuers[next] = issuer
	return next
}

// SumGenerations returns a digest of all shards' generations and their issuers, or 0 if none was ever recovered or restored.
func (s *State) SumGenerations() uint64 {
	if len(s.Generations) == 0 {
		return 0
	}
	sum := fnv.New64a()
	_ = binary.Write(sum, binary.LittleEndian, s.Generations) // A hash takes all.
	fmt.Fprint(sum, s.Issuers)
	return sum.Sum64()
}

// Seated reports whether a node should run an etcd member.
func (s *State) Seated(id cluster.NodeID) bool { return slices.Contains(s.Seats, id) }

// draft returns a copy to edit. It shares the lists of nodes inside placements,
// which Place replaces whole.
func (s *State) draft() *State {
	d := *s
	d.Nodes = slices.Clone(s.Nodes)
	d.Placements = slices.Clone(s.Placements)
	d.Seats = slices.Clone(s.Seats)
	d.Pins = map[uint32]uint64{}
	maps.Copy(d.Pins, s.Pins)
	d.encoded = nil
	return &d
}

func (s *State) seal() *State {
	s.encoded = sealed.Encode(s)
	return s
}

func decodeState(data []byte) (*State, error) {
	s := &State{encoded: data}
	if err := sealed.Decode(data, s); err != nil {
		return nil, err
	}
	if s.ID == "" || len(s.Nodes) == 0 || len(s.Placements) != s.Shards || len(s.Founding) != s.Shards {
		return nil, errors.New("the map is incomplete")
	}
	return s, nil
}
