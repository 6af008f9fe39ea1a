package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/balancer"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/placement"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// The balancer never gives up a zone of several nodes by itself, as the network is the likelier cause. An operator who knows better removes it.

func (h *handler) lostNodes(r *http.Request) (any, error) {
	if err := h.catalog.Check(r.Context()); err != nil { // A node that is cut off would take every zone for lost.
		return nil, err
	}
	// One late answer must not cost a node its place.
	_, first := h.lookAnew()
	if err := sleep.For(r.Context(), timeout.SecondLook); err != nil {
		return nil, err
	}
	state, seen := h.lookAnew()
	return lostIn(r.FormValue("zone"), state, first, seen)
}

// lostIn returns the nodes of a zone that missed two surveys, if the rest can take their replicas. Those that answer may be their successors.
func lostIn(zone string, state *catalog.State, first, seen *survey.Survey) (lost DrainRequest, _ error) {
	if err := checkZone(state, zone); err != nil {
		return lost, err
	}
	view := placement.View{Replicas: state.Replicas, Capacity: map[cluster.NodeID]float64{}}
	maps.Copy(view.Capacity, balancer.Capacities(first)) // A node of unknown size would count as room for every shard.
	maps.Copy(view.Capacity, balancer.Capacities(seen))
	for _, n := range state.Nodes {
		down := !first.Answered(n.ID) && !seen.Answered(n.ID)
		if down && n.Zone == zone {
			lost.Nodes = append(lost.Nodes, n.Name)
		} else if !down && !n.Draining {
			view.Nodes = append(view.Nodes, placement.Node{ID: n.ID, Zone: n.Zone})
		}
	}
	if len(lost.Nodes) == 0 {
		return lost, refuse(http.StatusConflict, "every node of zone %s answers: to remove nodes that are up, name them", zone)
	}
	if ownerless := seen.Ownerless(); ownerless > 0 {
		return lost, refuse(http.StatusServiceUnavailable, "%d of %d shards have no owner to copy them: see `waybill status`", ownerless, state.Shards)
	}
	for _, n := range view.Nodes {
		if first.Reports[n.ID].Space == (cluster.Space{}) && seen.Reports[n.ID].Space == (cluster.Space{}) {
			return lost, refuse(http.StatusServiceUnavailable, "%s has not measured its disk, so the room that is left is unknown", state.NameOf(n.ID))
		}
	}
	if room, needed := placement.Room(view, state.Shards), state.Replicas*state.Shards; room < needed {
		return lost, refuse(http.StatusConflict, "the other nodes have room for about %d of the %d replicas: add nodes first", room, needed)
	}
	return lost, nil
}

// RemoveLostZone removes the nodes of a zone that are down, and returns their names once every shard has all its replicas without them.
func (c *Client) RemoveLostZone(ctx context.Context, zone string) ([]string, error) {
	var lost DrainRequest
	if err := c.submit(ctx, "GET", "nodes/lost?zone="+url.QueryEscape(zone), nil, &lost); err != nil {
		return nil, err
	}
	if err := c.Remove(ctx, lost.Nodes...); err != nil {
		return nil, err
	}
	return lost.Nodes, watch(ctx, c, "status", func(s Status) (string, bool, error) {
		short := s.Shards - s.ShardsOwned + s.ShardsDegraded
		return fmt.Sprintf("%d of %d shards are short of a replica", short, s.Shards), short == 0, nil
	})
}
