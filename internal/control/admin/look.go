package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Node is one row of the list of nodes.
type Node struct {
	ID   cluster.NodeID `json:"id"`
	Name string         `json:"name"`
	Zone string         `json:"zone"`
	Addr string         `json:"addr"`
	// Version is that of its program, if it is up.
	Version string `json:"version,omitempty"`
	Up      bool   `json:"up"`
	Ready   bool   `json:"ready"`
	// Reason says why a node that is up is not ready, or why one can't start.
	Reason   string `json:"reason,omitempty"`
	Draining bool   `json:"draining"`
	Catalog  bool   `json:"catalog"`
	// Replicas counts those on its disk, by its own word. Shards counts the
	// shards that it is placed in or still part of, by the map's and the owners'.
	Replicas int     `json:"replicas"`
	Shards   int     `json:"shards"`
	Owned    int     `json:"owned"`
	Load     float64 `json:"load"`
	// Empty is true when the cluster is known to do without the node.
	Empty bool `json:"empty"`
	// Asked marks the node that gave the list.
	Asked bool `json:"asked,omitempty"`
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
	// Placed is true once those are the same. Missing are the voters that are down, have lost their disks,
	// are behind or can't vote. Searching have yet to search their stores for damage.
	Placed    bool     `json:"placed"`
	Missing   []string `json:"missing,omitempty"`
	Searching []string `json:"searching,omitempty"`
	// Harmed are the voters whose copies lack events, and are mended once the other members are upgraded.
	Harmed []string `json:"harmed,omitempty"`
	// Seating are the nodes, of any shard, that are silent or have yet to fill their seats in the catalog. SeatsLacking counts the seats that no node has.
	Seating      []string `json:"seating,omitempty"`
	SeatsLacking int      `json:"seats_lacking,omitempty"`
	// NoRoom are the nodes whose disks could not take it lately. That may have called a move off.
	NoRoom []string `json:"no_room,omitempty"`
	// Settled is the all-clear: it is placed, no voter is missing, searching or harmed, and the catalog has all its seats filled.
	Settled bool    `json:"settled"`
	Pinned  bool    `json:"pinned,omitempty"`
	Load    float64 `json:"load"`

	FollowUps cluster.FollowUps `json:"follow_ups,omitzero"`
}

func (h *handler) nodes(r *http.Request) (any, error) {
	state, seen, err := h.lookSince(r)
	if err != nil {
		return nil, err
	}
	list := listNodes(state, seen)
	for i := range list {
		list[i].Asked = list[i].Name == h.catalog.Name()
	}
	return list, nil
}

func listNodes(state *catalog.State, seen *survey.Survey) []Node {
	needed, spare := seen.Needed(), seen.Spare()
	unheard, waits := runUnheard(state, seen), describeWaits(state, seen)
	var list []Node
	for _, n := range state.Nodes {
		report := seen.Reports[n.ID]
		row := Node{
			ID: n.ID, Name: n.Name, Zone: n.Zone, Addr: n.ClientAddr, Version: report.Version,
			Up: seen.Answered(n.ID), Ready: report.Readiness == cluster.Ready, Reason: cmp.Or(report.Reason, string(seen.Failed[n.ID])),
			Draining: n.Draining, Catalog: state.Seated(n.ID),
			Replicas: report.Replicas, Shards: needed[n.ID], Owned: len(report.Owned),
		}
		waiting := report.Readiness == cluster.NotReady || report.Readiness.Serves() && !row.Ready
		if slices.ContainsFunc(report.Waits, func(w cluster.Wait) bool { return slices.Contains(unheard, w.For) }) && waiting {
			row.Reason = waits // The node's own words would offer to do without one that runs.
		}
		for _, shard := range report.Owned {
			row.Load += shard.Load
		}
		row.Empty = spare[n.ID] && row.Replicas == 0 && !row.Catalog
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
	var noRoom []string
	for _, n := range state.Nodes {
		if _, ok := seen.Reports[n.ID].NoRoomFor[uint32(i)]; ok {
			noRoom = append(noRoom, n.Name)
		}
	}
	return Shard{
		Shard: i, Owner: owner.Name, Term: shard.Term,
		Replicas: names(state, shard.Voters), Learners: names(state, shard.Learners),
		Placement: names(state, state.Placements[i].Nodes), Revision: state.Placements[i].Revision,
		Placed: seen.Placed(i), Missing: names(state, seen.Missing(i)), Searching: names(state, seen.Searching(i)),
		Seating: names(state, seen.Seating), Settled: seen.Settled(i), Pinned: pinned, Load: shard.Load, FollowUps: shard.FollowUps,
		Harmed: names(state, seen.Harmed(i)), NoRoom: noRoom, SeatsLacking: seen.SeatsLacking,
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
