package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// A healthy cluster can spare any one node. Whether it can spare several at once also depends on what those share.

// StopRequest names nodes that would stop together: some by name, and all of a zone.
type StopRequest struct {
	Nodes []string `json:"nodes,omitempty"`
	Zone  string   `json:"zone,omitempty"`
}

// Clearance answers a StopRequest that some time could grant. Any other is refused.
type Clearance struct {
	Nodes []string `json:"nodes"`
	// Clear is the all-clear. Without it, NotYet says what the cluster lacks.
	Clear  bool   `json:"clear"`
	NotYet string `json:"not_yet,omitempty"`
}

func (h *handler) mayStop(r *http.Request) (any, error) {
	var req StopRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	health := h.catalog.Health(r.Context())
	state, seen := h.lookAnew()
	status := sumUp(state, seen, health)
	if problem := h.otherCatalogs(r.Context(), state, seen); problem != "" {
		status.Problems = append(status.Problems, problem)
	}
	return clearance(req, state, seen, status)
}

func clearance(req StopRequest, state *catalog.State, seen *survey.Survey, status Status) (Clearance, error) {
	stopping, err := req.nodesIn(state)
	if err != nil {
		return Clearance{}, err
	}
	answer := Clearance{Nodes: names(state, stopping)}
	switch {
	case state.Retired:
		err = refuse(http.StatusConflict, "%v, so it will not be healthy again, and no client needs its nodes", cluster.ErrRetired)
	case len(status.Problems) > 0 && 2*len(stopping) > len(state.Nodes): // The end of the problems would change nothing.
		err = checkMajoritiesStay(state, stopping)
	case len(status.Problems) > 0:
		answer.NotYet = strings.Join(status.Problems, "; ")
	case status.ShardsMoving > 0:
		answer.NotYet = fmt.Sprintf("%d of %d shards are moving", status.ShardsMoving, status.Shards)
	case !seen.All(seen.StandsRestarts):
		answer.NotYet = "a shard or the catalog is short of a member"
	default:
		answer.Clear, err = true, checkMajoritiesStay(state, stopping)
	}
	return answer, err
}

func (req StopRequest) nodesIn(state *catalog.State) (ids []cluster.NodeID, _ error) {
	for _, name := range req.Nodes {
		if _, err := named(state, name); err != nil {
			return nil, err
		}
	}
	if req.Zone != "" {
		if err := checkZone(state, req.Zone); err != nil {
			return nil, err
		}
	}
	for _, n := range state.Nodes {
		if slices.Contains(req.Nodes, n.Name) || req.Zone != "" && n.Zone == req.Zone {
			ids = append(ids, n.ID)
		}
	}
	if len(ids) == 0 {
		return nil, refuse(http.StatusBadRequest, "name a node or a zone")
	}
	return ids, nil
}

func checkZone(state *catalog.State, zone string) error {
	if !slices.ContainsFunc(state.Nodes, func(n cluster.Node) bool { return n.Zone == zone }) {
		return refuse(http.StatusNotFound, "no node is in zone %q: see `waybill node list`", zone)
	}
	return nil
}

// checkMajoritiesStay is for a cluster whose shards and seats are where the map has them.
func checkMajoritiesStay(state *catalog.State, stopping []cluster.NodeID) error {
	staying := func(ids []cluster.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(ids), func(id cluster.NodeID) bool { return slices.Contains(stopping, id) }))
	}
	var stopped []int
	for shard, p := range state.Placements {
		if 2*staying(p.Nodes) <= len(p.Nodes) {
			stopped = append(stopped, shard)
		}
	}
	without := "without " + strings.Join(names(state, stopping), ",")
	switch {
	case len(stopped) > 0:
		return refuse(http.StatusConflict, "%s, %d of %d shards would stop, such as shard %d", without, len(stopped), state.Shards, stopped[0])
	case 2*len(stopping) > len(state.Nodes):
		return refuse(http.StatusConflict, "%s, under half of the nodes would be left, and none would serve", without)
	case 2*staying(state.Seats) <= len(state.Seats):
		return refuse(http.StatusConflict, "%s, the catalog would stop", without)
	}
	return nil
}

// MayStop returns the nodes of a request if they can stop together now. With wait, it waits until the cluster is whole.
func (c *Client) MayStop(ctx context.Context, req StopRequest, wait bool) ([]string, error) {
	var answer Clearance
	ask := func() (string, bool, error) {
		answer = Clearance{}
		err := c.call(ctx, "POST", "nodes/may-stop", req, &answer)
		return answer.NotYet, answer.Clear, err
	}
	if wait {
		err := c.await(ctx, ask)
		return answer.Nodes, err
	}
	_, clear, err := ask()
	if err == nil && !clear {
		err = fmt.Errorf("not yet: %s", answer.NotYet)
	}
	return answer.Nodes, err
}
