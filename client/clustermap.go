package client

import (
	"context"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// The map is asked for at 0.5 to 1 times these. That is all the traffic of an
	// idle client, and it keeps the sample of cluster time fresh too.
	refreshEvery        = time.Minute
	refreshAfterTrouble = 4 * time.Second
	// After manyHints, many more shards have probably moved. To learn of them one by one would take a forward each.
	// A map of very many shards is dear, and takes a hint for every shardsPerHint.
	manyHints, shardsPerHint = 16, 128
	refreshAfterHints        = 500 * time.Millisecond

	// refreshPatience keeps an idle client that is out of reach from dialling for ever.
	refreshPatience = 10 * time.Second
)

// node is an address that the client may dial.
type node struct {
	addr   string
	zone   string
	seed   bool // from Config.Addrs, and so kept even if no map lists it
	listed bool // in the latest map

	link      *link
	dialling  bool
	failures  uint8         // lost and failed connections since it last answered
	dialAt    time.Duration // the earliest next dial
	shunnedTo time.Duration // until then, any other node is better
	cutOffTo  time.Duration // until then, any other zone is better
}

// clusterMap is what the client knows of the cluster.
type clusterMap struct {
	shards int // fixed before Dial returns
	window time.Duration
	nodes  []*node

	// Only a direct client has these.
	byID   map[uint32]*node
	owners []uint32
	terms  []uint64
	hints  int // taken since the last map

	refreshing bool
	refreshAt  time.Duration
}

func newClusterMap(seeds []string) clusterMap {
	m := clusterMap{refreshAt: never}
	for _, addr := range seeds {
		m.nodeAt(addr).seed = true
	}
	return m
}

func (m *clusterMap) nodeAt(addr string) *node {
	for _, n := range m.nodes {
		if n.addr == addr {
			return n
		}
	}
	n := &node{addr: addr}
	m.nodes = append(m.nodes, n)
	return n
}

func (c *Client) newMapCall() *call {
	w := &call{kind: kindMap}
	w.request.Request = &api.Request_Map{Map: &api.MapRequest{Owners: c.config.Direct}}
	return w
}

// refresh asks for the map and the time.
func (c *Client) refresh() {
	if c.cluster.refreshing {
		return
	}
	c.cluster.refreshing, c.cluster.refreshAt = true, never
	ctx, cancel := context.WithTimeout(c.life, refreshPatience)
	w := c.newMapCall()
	w.onResponse = func(*api.Response, error) { cancel() }
	c.watch(ctx, w)
	c.start(w)
}

func (c *Client) mapCallEnded() {
	c.cluster.refreshing = false
	c.refreshWithin(refreshEvery)
	c.wakeAt(c.now + shortPause) // A write that still lacks the time asks again.
}

func (c *Client) refreshWithin(limit time.Duration) {
	if c.cluster.refreshAt > c.now+limit {
		c.cluster.refreshAt = c.now + jitter(limit)
	}
	c.tickAt(c.cluster.refreshAt)
}

func (c *Client) refreshIfDue() {
	switch {
	case c.cluster.refreshing || c.cluster.refreshAt == never:
	case c.now >= c.cluster.refreshAt:
		c.refresh()
	default:
		c.tickAt(c.cluster.refreshAt)
	}
}

// takeMap learns from the map in r, or returns a refusal if that is of no use.
func (c *Client) takeMap(r *api.Response) *api.Answer {
	m, got := &c.cluster, r.GetMap()
	switch {
	case r.Now == 0 || got.GetShards() == 0:
		return api.Refusal(api.Cause_NOT_SERVING, "the node does not know the time or the cluster yet")
	case m.shards == 0:
		m.shards = int(got.Shards)
	case m.shards != int(got.Shards):
		return api.Refusal(api.Cause_NOT_SERVING, "the node has another number of shards, so it is of another cluster")
	}
	m.window = time.Duration(got.WindowMicros) * time.Microsecond
	if len(got.Nodes) > 0 {
		c.takeNodes(got.Nodes)
	}
	if c.config.Direct && len(got.Owners) == m.shards && len(got.Terms) == m.shards {
		if m.owners == nil {
			m.owners, m.terms = make([]uint32, m.shards), make([]uint64, m.shards)
		}
		m.hints = 0
		for shard, term := range got.Terms {
			// A guess may replace another guess.
			if term > m.terms[shard] || m.terms[shard] == 0 {
				m.owners[shard], m.terms[shard] = got.Owners[shard], term
			}
		}
	}
	return nil
}

func (c *Client) takeNodes(addresses []*api.NodeAddress) {
	m := &c.cluster
	for _, n := range m.nodes {
		n.listed = false
	}
	if c.config.Direct {
		m.byID = make(map[uint32]*node, len(addresses))
	}
	for _, address := range addresses {
		n := m.nodeAt(address.Address)
		n.listed, n.zone = true, address.Zone
		if c.config.Direct {
			m.byID[address.Id] = n
		}
	}
	m.nodes = slices.DeleteFunc(m.nodes, func(n *node) bool {
		if n.gone() && n.link != nil {
			c.closeLink(n.link)
		}
		return n.gone()
	})
}

func (n *node) gone() bool { return !n.listed && !n.seed }

// takeHint believes only a later term, so that former owners cannot send a
// client back and forth.
func (c *Client) takeHint(hint *api.Hint) {
	m := &c.cluster
	if hint == nil || int(hint.Shard) >= len(m.terms) || hint.Term <= m.terms[hint.Shard] {
		return
	}
	m.owners[hint.Shard], m.terms[hint.Shard] = hint.Node, hint.Term
	m.hints++
	if m.hints >= max(manyHints, m.shards/shardsPerHint) {
		m.hints = 0
		c.refreshWithin(refreshAfterHints)
	}
	if m.byID[hint.Node] == nil {
		c.refreshWithin(refreshAfterTrouble)
	}
}

// owner returns the node that is thought to own shard, or nil.
func (m *clusterMap) owner(shard uint32) *node {
	if m.owners == nil {
		return nil
	}
	return m.byID[m.owners[shard]]
}
