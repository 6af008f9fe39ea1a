package route

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
)

const (
	searchInterval = 75 * time.Millisecond
	// detourTime is how long we wait for an owner that others can reach and we
	// cannot, before we send clients to those others. A link may be about to open.
	detourTime = 2 * searchInterval
)

// search is the one search for a shard's owner, however many calls wait for it.
type search struct {
	asked time.Duration
	// downSince is when the search found the hinted owner down, or 0.
	downSince time.Duration
}

func (r *Router) pollSearch(needed bool) {
	s := &r.search
	if !needed {
		*s = search{}
		return
	}
	// Poll is only called while the router is busy, so a search may have been left standing.
	if !r.env.Peers.Down(r.hint.Node) {
		s.downSince = 0
	} else if s.downSince == 0 || r.now()-s.asked > 2*searchInterval {
		s.downSince = r.now()
	}
	// Searches keep to a grid, so that those of all shards share their packets.
	// Only the first one for parked calls is worth a packet of its own.
	if s.asked == 0 && len(r.parked.calls) == 0 {
		s.asked = r.now()
	}
	if s.asked != 0 && r.now()/searchInterval == s.asked/searchInterval {
		return
	}
	s.asked = r.now()
	r.env.Stats.Searches++
	if owner := r.hint.Node; owner != 0 && owner != r.env.Self {
		r.env.Suspects = append(r.env.Suspects, owner)
	}
	nodes := r.env.Map.Placements[r.shard].Nodes
	if r.hint.Node != 0 && !slices.Contains(nodes, r.hint.Node) {
		nodes = append(slices.Clip(nodes), r.hint.Node)
	}
	// A full link makes every call late. While the owner is live, that is no reason to fill it further.
	owner, known := r.owner()
	urgent := !known || !r.env.Peers.Live(owner)
	for _, node := range nodes {
		if node != r.env.Self && (urgent || r.env.HasRoom(node)) {
			r.send(node, wire.Message{Kind: wire.WhoOwns})
		}
	}
}

// Asked answers another node's search, if the local replica knows a live leader.
// It must have been heard a moment ago, or one that had just died would pass for
// one that only the asker cannot reach.
func (r *Router) Asked(from cluster.NodeID) {
	if r.Local == nil {
		return
	}
	node, term := r.Local.Leader()
	heard := r.env.Peers.Prompt(node)
	if node == r.env.Self {
		heard = r.Local.Owns()
	}
	if heard && r.env.Peers.Live(node) {
		r.send(from, wire.Message{Kind: wire.Owner, Node: node, Term: term})
	}
}

// Told takes an answer to a search.
func (r *Router) Told(from cluster.NodeID, hint Hint) {
	switch {
	case r.learn(hint):
		r.recallFlights()
	case hint != r.hint:
	case from == hint.Node:
		// It is the owner after all, or again.
		r.denied = false
	case r.search.downSince != 0 && r.now()-r.search.downSince >= detourTime && r.env.Peers.Prompt(from):
		r.unpark(func(c *call.Call) bool {
			r.refuse(c, api.Cause_NO_OWNER, "this node cannot reach the shard's owner: try another")
			return true
		})
	}
	r.release()
}
