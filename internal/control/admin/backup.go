package admin

import (
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// Whereabouts tells the verbs that copy data whom to ask for each shard.
type Whereabouts struct {
	Cluster  string           `json:"cluster"`
	Lineage  string           `json:"lineage"`
	Revision uint64           `json:"revision"`
	Settings cluster.Settings `json:"settings"`
	Restore  *cluster.Restore `json:"restore,omitempty"`
	Retired  bool             `json:"retired,omitempty"`
	// Predecessors is nil unless format 9 is in use.
	Predecessors *cluster.Predecessors `json:"predecessors,omitempty"`
	// Past is nil unless format 10 is in use.
	Past *cluster.Past `json:"past,omitempty"`
	// Protocol is that between the nodes. A verb that has another might misread what it copies.
	Protocol string `json:"protocol"`
	// Now is the latest cluster time that any node reported.
	Now uint64 `json:"now"`
	// Ahead is how far that is ahead of most nodes' wall clocks, in µs.
	Ahead uint64 `json:"ahead,omitempty"`
	// Names has all nodes, and Addrs those that answered.
	Names  map[cluster.NodeID]string `json:"names"`
	Addrs  map[cluster.NodeID]string `json:"addrs"`
	Shards []ShardWhereabouts        `json:"shards"`
	// Silent has the others' addresses. The node that was asked may be the one that is cut off.
	Silent []string `json:"silent,omitempty"`
	// Moving names those of them that wait at new addresses. Only the catalog's Seats hear of that.
	Moving []string         `json:"moving,omitempty"`
	Seats  []cluster.NodeID `json:"seats,omitempty"`
	// Stranded is true if the map is of a rebuild of the catalog that was cut short. No other node will take it.
	Stranded bool `json:"stranded,omitempty"`
}

// ShardWhereabouts has only Generation and Placement if that generation has no owner.
type ShardWhereabouts struct {
	Generation uint64           `json:"generation,omitempty"`
	Placement  []cluster.NodeID `json:"placement"`
	Owner      cluster.NodeID   `json:"owner,omitempty"`
	Voters     []cluster.NodeID `json:"voters,omitempty"`
	// Serves means that it has a majority of its disks, and Whole that all the nodes of its placement hold it.
	Serves bool   `json:"serves,omitempty"`
	Whole  bool   `json:"whole,omitempty"`
	Fence  uint64 `json:"fence,omitempty"`
}

func (h *handler) whereabouts(*http.Request) (any, error) {
	state, seen := h.look()
	w := Whereabouts{
		Cluster: state.ID, Lineage: state.LineageName().String(), Settings: state.Settings, Restore: state.Restore, Retired: state.Retired, Protocol: peer.Protocol, Seats: state.Seats,
		Revision: state.Revision, Now: seen.Now(), Ahead: seen.Ahead(), Names: map[cluster.NodeID]string{}, Addrs: map[cluster.NodeID]string{},
		Stranded: h.catalog.IsStranded(state),
	}
	if state.Formats.Uses(cluster.Format9) {
		w.Predecessors = new(state.Replaced())
	}
	if state.Formats.Uses(cluster.Format10) {
		w.Past = new(state.Past())
	}
	for _, n := range state.Nodes {
		if w.Names[n.ID] = n.Name; seen.Answered(n.ID) {
			w.Addrs[n.ID] = n.ClientAddr
		} else {
			w.Silent = append(w.Silent, n.ClientAddr)
			if h.catalog.IsMoving(n.Name) {
				w.Moving = append(w.Moving, n.Name)
			}
		}
	}
	for i, owned := range seen.Shards {
		shard := ShardWhereabouts{Generation: state.Generation(uint32(i)), Placement: state.Placements[i].Nodes}
		if owned.Generation == shard.Generation {
			shard.Owner, shard.Voters, shard.Fence = owned.Owner, owned.Voters, owned.Fence
			shard.Serves = seen.Survives(i)
			shard.Whole = seen.Whole(i)
		}
		w.Shards = append(w.Shards, shard)
	}
	return w, nil
}

// Saved tells a cluster that a cut of it is in a backup, for its metrics.
type Saved struct {
	Cluster string `json:"cluster"`
	Cut     uint64 `json:"cut"`
}

func (h *handler) saved(r *http.Request) (any, error) {
	var saved Saved
	if err := decode(r, &saved); err != nil {
		return nil, err
	}
	return h.edit(r, func(s *catalog.State) error {
		if saved.Cluster != s.ID {
			return refuse(http.StatusConflict, "this is cluster %s, and not %s", s.ID, saved.Cluster)
		}
		s.LastCut = max(s.LastCut, saved.Cut)
		return nil
	})
}

// Undone tells one node that a backup has seen shards go back. Cut is the time of its last cut from before that, or "" once it no longer keeps that.
type Undone struct {
	Cluster string `json:"cluster"`
	Cut     string `json:"cut"`
}

func (h *handler) undone(r *http.Request) (any, error) {
	var undone Undone
	if err := decode(r, &undone); err != nil {
		return nil, err
	}
	if id := h.catalog.State().ID; undone.Cluster != id {
		return nil, refuse(http.StatusConflict, "this is cluster %s, and not %s", id, undone.Cluster)
	}
	h.catalog.NoteUndone(undone.Cut)
	return struct{}{}, nil
}

// wentBack returns the problem of which a backup has told, or "".
func (h *handler) wentBack() string {
	cut := h.catalog.Undone()
	if cut == "" {
		return ""
	}
	return "the backup has seen shards go back, so acknowledged writes may be lost. Its cut " + cut +
		" is from before that. See its output, and delete its folder follow/undone once you have what you need"
}
