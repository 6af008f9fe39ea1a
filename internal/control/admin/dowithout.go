package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// DoWithoutRequest names nodes whose word others wait for. Without AcceptLoss nothing is changed.
type DoWithoutRequest struct {
	Nodes      []string `json:"nodes"`
	AcceptLoss bool     `json:"accept_loss"`
}

// Waiting is a node that was found waiting for one of those.
type Waiting struct {
	Node   string `json:"node"`
	For    string `json:"for"`
	Shards int    `json:"shards"`
}

func (h *handler) doWithout(r *http.Request) (any, error) {
	var req DoWithoutRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	state, seen := h.look()
	for _, name := range req.Nodes {
		_, listed := state.NodeNamed(name)
		if !listed && !slices.ContainsFunc(allWaits(seen), func(w cluster.Wait) bool { return state.NameOf(w.For) == name }) {
			return nil, refuse(http.StatusNotFound, "there is no node %q", name)
		}
	}
	if err := checkNoneKnowsMore(state, seen, req.Nodes); err != nil {
		return nil, err
	}
	found := []Waiting{}
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, node := range state.Nodes {
		for _, w := range seen.Reports[node.ID].Waits {
			if !slices.Contains(req.Nodes, state.NameOf(w.For)) {
				continue
			}
			found = append(found, Waiting{Node: node.Name, For: state.NameOf(w.For), Shards: len(w.Shards)})
			if req.AcceptLoss {
				calls.Go(func() error {
					if err := h.catalog.DoWithout(r.Context(), node, w.For); err != nil {
						return fmt.Errorf("%s: %w", node.Name, err)
					}
					return nil
				})
			}
		}
	}
	return found, calls.Wait()
}

// checkNoneKnowsMore refuses to do without a node that runs on a later map. That may have a recovery, which has given the waiting disks up.
func checkNoneKnowsMore(state *catalog.State, seen *survey.Survey, absent []string) error {
	for _, node := range state.Nodes {
		report := seen.Reports[node.ID]
		for _, w := range report.Waits {
			if name := state.NameOf(w.For); slices.Contains(absent, name) && seen.Reports[w.For].Revision > report.Revision {
				return refuse(http.StatusConflict, "%s runs, and has a later map than %s, which should take it in a moment. If %[1]s is on a wrong disk, stop it first", name, node.Name)
			}
		}
	}
	return nil
}

// allWaits puts the nodes' waits together.
func allWaits(seen *survey.Survey) (waits []cluster.Wait) {
	shards := map[cluster.NodeID][]uint32{}
	for _, report := range seen.Reports {
		for _, w := range report.Waits {
			shards[w.For] = append(shards[w.For], w.Shards...)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(shards)) {
		slices.Sort(shards[node])
		waits = append(waits, cluster.Wait{For: node, Shards: slices.Compact(shards[node])})
	}
	return waits
}

// DoWithout lists the nodes that wait for the word of the named ones, and lets them go on if the request accepts a loss.
func (c *Client) DoWithout(ctx context.Context, req DoWithoutRequest) ([]Waiting, error) {
	var found []Waiting
	err := c.submit(ctx, "POST", "nodes/do-without", req, &found)
	return found, err
}
