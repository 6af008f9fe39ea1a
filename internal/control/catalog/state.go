package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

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
	// Series is that of the edit which made it, if any. Trail has the last earlier state of each series, oldest first: see trail.go.
	Series uint64  `json:"series,omitempty"`
	Trail  []Stamp `json:"stamps,omitempty"`

	encoded []byte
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
	s.Generations = generations
	return next
}

// Recover extends the lineage by the generation that was just issued, if every node has answered. It is for use inside an edit.
// A forced recovery gives the cluster time, and a restore 0.
func (s *State) Recover(answered map[cluster.NodeID]cluster.RunID, now uint64) bool {
	step := cluster.Recovery{ID: identity.Random(), Generation: slices.Max(s.Generations)}
	if s.Formats.Uses(cluster.Format10) {
		step.At = now
	}
	return s.Extend(step, answered)
}

// UnmarshalJSON gives the newer settings and a lineage to a map from before format 5.
// One step stands for all its recoveries, and every node works out the same.
func (s *State) UnmarshalJSON(data []byte) error {
	s.Settings = cluster.DefaultSettings()
	type fields State
	stored := struct {
		*fields
		Issuers json.RawMessage `json:"issuers"`
		// Before format 8 each state was a series of its own.
		Digests []uint64 `json:"trail"`
	}{fields: (*fields)(s)}
	err := json.Unmarshal(data, &stored)
	for i, digest := range stored.Digests {
		s.Trail = append(s.Trail, Stamp{s.Revision - uint64(len(stored.Digests)-i), digest})
	}
	for shard := range uint32(len(s.Generations)) {
		if len(s.Recoveries) == 0 && s.IsRecovered(shard) {
			sum := xxhash.Sum64String(fmt.Sprint(s.Generations, string(stored.Issuers)))
			s.Recoveries = []cluster.Recovery{{ID: sum | 1, Generation: slices.Max(s.Generations)}}
		}
	}
	return err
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
	d.Series, d.Trail, d.encoded = 0, nil, nil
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
