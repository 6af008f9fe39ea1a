package admin

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Status sums up the cluster.
type Status struct {
	Cluster      string `json:"cluster"`
	Revision     uint64 `json:"revision"`
	Replicas     int    `json:"replicas"`
	Window       string `json:"window"`
	KeepOutcomes string `json:"keep_outcomes"`

	Nodes      int `json:"nodes"`
	NodesUp    int `json:"nodes_up"`
	NodesReady int `json:"nodes_ready"`

	Shards      int `json:"shards"`
	ShardsOwned int `json:"shards_owned"`
	// ShardsMoving have an owner, and have not reached their placement.
	ShardsMoving int `json:"shards_moving"`
	// ShardsDegraded have an owner, and fewer voters up than they should.
	ShardsDegraded int     `json:"shards_degraded"`
	Load           float64 `json:"load"`

	Catalog CatalogStatus `json:"catalog"`
}

// CatalogStatus says whether the map can be edited.
type CatalogStatus struct {
	Up bool `json:"up"`
	// Starting is true of a catalog that is not up, and has not had the time.
	Starting bool `json:"starting,omitempty"`
	// Seats should each run a member, and Voters do.
	Seats    []string `json:"seats"`
	Voters   []string `json:"voters"`
	Balancer string   `json:"balancer,omitempty"`
}

// Node is one row of the list of nodes.
type Node struct {
	ID       cluster.NodeID `json:"id"`
	Name     string         `json:"name"`
	Zone     string         `json:"zone"`
	Addr     string         `json:"addr"`
	Up       bool           `json:"up"`
	Ready    bool           `json:"ready"`
	Draining bool           `json:"draining"`
	Catalog  bool           `json:"catalog"`
	// Replicas counts those on its disk, by its own word. Shards counts the
	// shards that it is placed in or still part of, by the map's and the owners'.
	Replicas int     `json:"replicas"`
	Shards   int     `json:"shards"`
	Owned    int     `json:"owned"`
	Load     float64 `json:"load"`
	// Empty is true when the cluster is known to do without the node.
	Empty bool `json:"empty"`
}

// Shard is one row of the list of shards.
type Shard struct {
	Shard int    `json:"shard"`
	Owner string `json:"owner"`
	Term  uint64 `json:"term"`
	// Replicas are its voters now, and Placement is where they should be.
	Replicas  []string `json:"replicas"`
	Learners  []string `json:"learners,omitempty"`
	Placement []string `json:"placement"`
	Revision  uint64   `json:"revision"`
	Settled   bool     `json:"settled"`
	Pinned    bool     `json:"pinned,omitempty"`
	Load      float64  `json:"load"`
}

func (h *handler) status(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	health, down := h.catalog.Health(ctx)
	state, seen := h.look()
	status := Status{
		Cluster: state.ID, Revision: state.Revision, Replicas: state.Replicas,
		Window: state.Window.String(), KeepOutcomes: state.KeepOutcomes.String(),
		Nodes: len(state.Nodes), NodesUp: len(seen.Reports), Shards: state.Shards,
		Catalog: CatalogStatus{
			Up: down == nil, Starting: down != nil && justStarted(state, seen), Balancer: health.Balancer,
			Seats: names(state, state.Seats), Voters: names(state, health.Voters),
		},
	}
	for _, report := range seen.Reports {
		if report.Ready {
			status.NodesReady++
		}
	}
	for i, shard := range seen.Shards {
		if shard.Owner == 0 {
			continue
		}
		status.ShardsOwned++
		status.Load += shard.Load
		if !seen.Settled(i) {
			status.ShardsMoving++
		}
		if votersUp(seen, shard) < state.Replicas {
			status.ShardsDegraded++
		}
	}
	return status, nil
}

// justStarted reports whether most of the catalog's members started moments ago.
func justStarted(state *catalog.State, seen *survey.Survey) bool {
	const electionSeconds = 10
	young := 0
	for _, id := range state.Seats {
		if report, ok := seen.Reports[id]; ok && !report.Suspended && report.Traffic.Uptime < electionSeconds {
			young++
		}
	}
	return young > len(state.Seats)/2
}

func votersUp(seen *survey.Survey, shard survey.Shard) (count int) {
	for _, id := range shard.Voters {
		if seen.Answered(id) {
			count++
		}
	}
	return count
}

func (h *handler) nodes(*http.Request) (any, error) { return listNodes(h.look()), nil }

func listNodes(state *catalog.State, seen *survey.Survey) []Node {
	// A shard with no owner can't say whom it needs.
	needed, allKnown := seen.Needed(), seen.Ownerless() == 0
	var list []Node
	for _, n := range state.Nodes {
		report := seen.Reports[n.ID]
		row := Node{
			ID: n.ID, Name: n.Name, Zone: n.Zone, Addr: n.ClientAddr,
			Up: seen.Answered(n.ID), Ready: report.Ready, Draining: n.Draining, Catalog: state.Seated(n.ID),
			Replicas: report.Replicas, Shards: needed[n.ID], Owned: len(report.Owned),
		}
		for _, shard := range report.Owned {
			row.Load += shard.Load
		}
		row.Empty = allKnown && row.Shards == 0 && row.Replicas == 0 && !row.Catalog
		list = append(list, row)
	}
	return list
}

func (h *handler) shards(*http.Request) (any, error) {
	state, seen := h.look()
	list := make([]Shard, state.Shards)
	for i := range list {
		list[i] = describeShard(state, seen, i)
	}
	return list, nil
}

func (h *handler) shard(r *http.Request) (any, error) {
	shard, err := h.shardIn(r)
	if err != nil {
		return nil, err
	}
	state, seen := h.look()
	return describeShard(state, seen, shard), nil
}

func (h *handler) shardIn(r *http.Request) (int, error) {
	shards := h.catalog.State().Shards
	shard, err := strconv.Atoi(r.PathValue("shard"))
	if err != nil || shard < 0 || shard >= shards {
		return 0, refuse(http.StatusNotFound, "there is no shard %q: they are numbered from 0 to %d", r.PathValue("shard"), shards-1)
	}
	return shard, nil
}

func describeShard(state *catalog.State, seen *survey.Survey, i int) Shard {
	shard := seen.Shards[i]
	owner, _ := state.Node(shard.Owner)
	_, pinned := state.Pins[uint32(i)]
	return Shard{
		Shard: i, Owner: owner.Name, Term: shard.Term,
		Replicas: names(state, shard.Voters), Learners: names(state, shard.Learners),
		Placement: names(state, state.Placements[i].Nodes), Revision: state.Placements[i].Revision,
		Settled: seen.Settled(i), Pinned: pinned, Load: shard.Load,
	}
}

func names(state *catalog.State, ids []cluster.NodeID) []string {
	list := make([]string, len(ids))
	for i, id := range ids {
		list[i] = fmt.Sprintf("#%d", id)
		if n, ok := state.Node(id); ok {
			list[i] = n.Name
		}
	}
	return list
}
