package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// MoveRequest names a shard's new nodes, the preferred owner first.
type MoveRequest struct {
	To []string `json:"to"`
}

// DrainRequest names nodes to drain, or undrain, together.
type DrainRequest struct {
	Nodes []string `json:"nodes"`
}

// Edited answers a change. Revision is the placement's after a move, and
// otherwise the map's.
type Edited struct {
	Revision uint64 `json:"revision"`
}

func decode(r *http.Request, into any) error {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return refuse(http.StatusBadRequest, "bad request: %v", err)
	}
	return nil
}

// named returns a node of a draft, to read or change.
func named(s *catalog.State, name string) (*cluster.Node, error) {
	i := slices.IndexFunc(s.Nodes, func(n cluster.Node) bool { return n.Name == name })
	if i < 0 {
		return nil, refuse(http.StatusNotFound, "there is no node named %q: see `waybill node list`", name)
	}
	return &s.Nodes[i], nil
}

func (h *handler) edit(r *http.Request, change func(*catalog.State) error) (any, error) {
	s, err := h.catalog.Edit(r.Context(), change)
	if err != nil {
		return nil, err
	}
	return Edited{s.Revision}, nil
}

func (h *handler) move(r *http.Request) (any, error) {
	shard, err := h.shardIn(r)
	if err != nil {
		return nil, err
	}
	var req MoveRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	s, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		to, err := destinations(s, req.To)
		if err != nil {
			return err
		}
		s.Place(uint32(shard), to)
		s.Pins[uint32(shard)] = s.Revision
		return nil
	})
	if err != nil {
		return nil, err
	}
	return Edited{s.Placements[shard].Revision}, nil
}

func destinations(s *catalog.State, names []string) ([]cluster.NodeID, error) {
	var to []cluster.NodeID
	for _, name := range names {
		n, err := named(s, name)
		switch {
		case err != nil:
			return nil, err
		case n.Draining:
			return nil, refuse(http.StatusConflict, "%s is draining, and takes no replicas", name)
		case slices.Contains(to, n.ID):
			return nil, refuse(http.StatusBadRequest, "%s is named twice", name)
		}
		to = append(to, n.ID)
	}
	if want := min(s.Replicas, len(s.Nodes)); len(to) != want {
		return nil, refuse(http.StatusBadRequest, "a shard has %d replicas, and %d nodes were named", want, len(to))
	}
	return to, nil
}

func (h *handler) setDraining(draining bool) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		var req DrainRequest
		if err := decode(r, &req); err != nil {
			return nil, err
		}
		surveyed, seen := h.look()
		return h.edit(r, func(s *catalog.State) error {
			for _, name := range req.Nodes {
				n, err := named(s, name)
				if err != nil {
					return err
				}
				n.Draining = draining
			}
			if !draining {
				return nil
			}
			return checkEnoughStay(&s.Map, func(node cluster.NodeID) bool {
				_, asked := surveyed.Node(node)
				return asked && !seen.Answered(node)
			})
		})
	}
}

func checkEnoughStay(m *cluster.Map, dead func(cluster.NodeID) bool) error {
	placed := m.Placed()
	// A dead node stays listed once it has been replaced, or if it never got a shard. To drain it takes nothing away.
	useful := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return dead(n.ID) && !placed[n.ID] })
	staying := slices.DeleteFunc(slices.Clone(useful), func(n cluster.Node) bool { return n.Draining })
	if len(staying) < min(m.Replicas, len(useful)) {
		return refuse(http.StatusConflict, "that would leave %d nodes for %d replicas: add a node first, and wait until `waybill node list` shows it", len(staying), m.Replicas)
	}
	return nil
}

// remove forgets a node that has been drained.
func (h *handler) remove(r *http.Request) (any, error) {
	if err := h.catalog.Check(r.Context()); err != nil { // An old map may lack the node, or its drain.
		return nil, err
	}
	name := r.PathValue("name")
	surveyed, seen := h.look()
	if _, err := named(surveyed, name); err != nil {
		return nil, err
	}
	rows := listNodes(surveyed, seen)
	row := rows[slices.IndexFunc(rows, func(n Node) bool { return n.Name == name })]
	if !row.Draining {
		return nil, refuse(http.StatusConflict, "%s has not been drained", name)
	}
	if seen.NeedsKeeper(row.ID) {
		return nil, refuse(http.StatusServiceUnavailable, "%s is still one of the keepers. "+
			"If that lasts, too many nodes are down to replace it: start or remove those first", name)
	}
	return h.edit(r, func(s *catalog.State) error {
		n, listed := s.Node(row.ID)
		placed := slices.ContainsFunc(s.Placements, func(p cluster.Placement) bool { return slices.Contains(p.Nodes, row.ID) })
		if listed && (!row.Empty || !n.Draining || placed || s.Seated(row.ID)) {
			return refuse(http.StatusServiceUnavailable, "%s is not known to be empty yet", name)
		}
		s.Nodes = slices.DeleteFunc(s.Nodes, func(n cluster.Node) bool { return n.ID == row.ID })
		return nil
	})
}

// serveInit is the one request that needs no cluster.
func (h *handler) serveInit(w http.ResponseWriter, r *http.Request) {
	founding, err := h.catalog.Found(r.Context())
	if catalog.Refused(err) {
		err = refuse(http.StatusConflict, "%v", err)
	}
	Respond(w, founding, err)
}

func (h *handler) suspend(r *http.Request) (any, error) {
	d, err := time.ParseDuration(r.FormValue("for"))
	if err != nil || d < 0 || d > catalog.MaxSuspension {
		return nil, refuse(http.StatusBadRequest, "for: want a duration from 0s to %v", catalog.MaxSuspension)
	}
	return struct{}{}, h.catalog.Suspend(r.Context(), d)
}

func (h *handler) rebuild(r *http.Request) (any, error) {
	rebuild := h.catalog.Rebuild
	if r.FormValue("accept_loss") == "true" {
		rebuild = func(ctx context.Context) error { return h.catalog.RebuildWithLoss(ctx, r.Form["without"]...) }
	}
	switch err := rebuild(r.Context()); {
	case errors.Is(err, catalog.ErrNewAddress): // The client then asks the next node.
		return nil, refuse(http.StatusServiceUnavailable, "%v", err)
	case err != nil:
		return nil, refuse(http.StatusConflict, "%v", err)
	}
	return Edited{h.catalog.State().Revision}, nil
}

// Decision says whether the recovery or retirement in a disputed map is real.
type Decision struct {
	Real bool `json:"real"`
}

// Decided names the nodes that were waiting for one. It names none if a closed catalog was.
type Decided struct {
	Nodes []string `json:"nodes"`
	// Silent names the nodes that the decision did not reach.
	Silent []string `json:"silent,omitempty"`
}

func (h *handler) decide(r *http.Request) (any, error) {
	var req Decision
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	if !req.Real && h.catalog.Disputed() == nil {
		if wasClosed, err := h.catalog.Reopen(r.Context()); err != nil {
			return nil, refuse(http.StatusConflict, "%v", err)
		} else if wasClosed {
			return Decided{}, nil
		}
	}
	nodes, silent := h.catalog.Decide(r.Context(), req.Real)
	if why := h.catalog.Disputed(); why != nil && len(nodes) == 0 {
		return nil, refuse(http.StatusConflict, "%v", why)
	}
	if len(nodes) == 0 {
		return nil, refuse(http.StatusConflict, "this node waits for no decision: give --addr of one that does")
	}
	return Decided{nodes, silent}, nil
}
