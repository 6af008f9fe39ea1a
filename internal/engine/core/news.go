package core

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// news is the node's part in spreading changes of owner: see route/news.go.
type news struct {
	*route.News
	// told has, for each node, how many of the changes it has been sent or spared.
	told    []uint64
	scratch []route.Change
}

// News returns the latest changes of owner that this node has heard of. Any goroutine may call it.
func (c *Core) News() *route.News { return c.news.News }

// addNews puts the changes that a node has not been told into the packet that is about to go to it.
//
// The clock's partners get all of them. Partners exchange heartbeats even when idle, and they join any two nodes in a few hops.
func (c *Core) addNews(to cluster.NodeID) {
	n := &c.news
	for len(n.told) <= int(to) {
		n.told = append(n.told, 0)
	}
	if n.told[to] == n.Count() || !c.peers.InContact(to) || c.peers.Room(to) <= 0 {
		return
	}
	most := route.Latest
	if c.clock.IsPartner(to) {
		most += c.layout.Shards
	}
	n.scratch, n.told[to] = n.AppendSince(n.scratch[:0], n.told[to], most)
	for _, change := range n.scratch {
		// A shard's own nodes hear from its leader.
		if l := c.laneOf(change.Shard); l.hasRoom(to) && !slices.Contains(c.layout.Placements[change.Shard].Nodes, to) {
			l.shards.Outbox.SendAlong(to, &wire.Message{Kind: wire.NewOwner, Shard: change.Shard, Node: change.Node, Term: change.Term})
		}
	}
}
