package route

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
)

// linkedNodes is about how many others a busy node has links to anyway. In a larger cluster, to ask a stranger costs
// a handshake. Those make more calls overdue, and so more searches, so the strangers' turns last longer there.
const linkedNodes = 128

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
	} else if s.downSince == 0 || r.now()-s.asked > 2*timeout.Search {
		s.downSince = r.now()
	}
	// Searches keep to a grid, so that those of all shards share their packets.
	// Only the first one for parked calls is worth a packet of its own.
	if s.asked == 0 && len(r.parked.calls) == 0 {
		s.asked = r.now()
	}
	if s.asked != 0 && r.now()/timeout.Search == s.asked/timeout.Search {
		return
	}
	s.asked = r.now()
	if owner := r.hint.Node; owner != 0 && owner != r.env.Self {
		r.env.Suspects = append(r.env.Suspects, owner)
	}
	// A full link or a long queue makes every call late. While the owner is live, that is no reason to add much to them.
	owner, known := r.owner()
	urgent := !known || !r.env.Peers.Live(owner)
	if !urgent && (int(r.now()/timeout.Search)+int(r.shard))%timeout.Multiple != 0 {
		return
	}
	r.env.Stats.Searches++
	for _, node := range r.whomToAsk() {
		if node != r.env.Self && (urgent || r.env.HasRoom(node)) {
			r.send(node, wire.Message{Kind: wire.WhoOwns})
		}
	}
}

// whomToAsk returns the nodes that should hold the shard, and its last known owner. The
// shard may be on none of them while it moves, so the rest of the cluster takes turns too.
func (r *Router) whomToAsk() []cluster.NodeID {
	nodes := slices.Clone(r.env.Map.Placements[r.shard].Nodes)
	add := func(node cluster.NodeID) {
		if node != 0 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	add(r.hint.Node)
	if all := r.env.Map.Nodes; len(all) > 0 {
		// All shards ask the same one, and so share a packet.
		turn := timeout.Search * time.Duration(1+len(all)/linkedNodes)
		add(all[(int(r.now()/turn)+int(r.env.Self))%len(all)].ID)
	}
	return nodes
}

// Asked answers another node's search, if this one knows a live leader.
// It must have been heard a moment ago, or one that had just died would pass for
// one that only the asker cannot reach.
func (r *Router) Asked(from cluster.NodeID) {
	node, term := r.hint.Node, r.hint.Term
	if r.Local != nil {
		node, term = r.Local.Leader()
	} else if r.denied {
		return
	}
	heard := r.env.Peers.Recent(node)
	if node == r.env.Self {
		heard = r.Local != nil && r.Local.Owns()
	}
	if heard && r.env.Peers.Live(node) {
		r.send(from, wire.Message{Kind: wire.Owner, Node: node, Term: term})
	}
}

// Led notes a leader's message to a replica that this node does not have yet.
func (r *Router) Led(by Hint) {
	if r.learn(by) {
		r.recallFlights()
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
		r.denied, r.ownedAt = false, r.now()
	case r.search.downSince != 0 && r.now()-r.search.downSince >= timeout.Overdue && r.env.Peers.Recent(from):
		r.relay = from
		r.unpark(func(c *call.Call) bool {
			if mayRelay(c) {
				return false
			}
			r.refuse(c, api.Cause_NO_OWNER, "this node cannot reach the shard's owner: try another")
			return true
		})
	}
	r.release()
}
