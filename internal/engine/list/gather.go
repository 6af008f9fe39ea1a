package list

import (
	"fmt"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// The replies to one pass come to about so many bytes at most, however many nodes there are.
const passRoom = 4 * api.MaxListSize

// An Exchange is a query to a node. Reply stays nil if that does not answer.
type Exchange struct {
	Node  cluster.NodeID
	Query *Query
	Reply *Reply
}

// A Gathering makes the page for one request.
type Gathering struct {
	layout *cluster.Map
	// query has the shards that nobody has served yet.
	query Query
	page  page
	// tried has, by shard, the nodes that have failed to.
	tried map[uint32][]cluster.NodeID
	// shareEnd is the lowest key at which a node has filled its share. If the page ends short there, it is gathered again without shares.
	shareEnd      string
	withoutShares bool
}

// Gather takes a request that has passed its Check.
func Gather(request *api.ListRequest, layout *cluster.Map) *Gathering {
	q := Query{
		lineage: layout.LineageName(), prefix: request.Prefix, from: max(request.Prefix, request.After+"\x00"),
		limit: request.Records(), room: api.MaxListSize,
	}
	g := &Gathering{layout: layout, query: q, tried: map[uint32][]cluster.NodeID{}}
	g.begin()
	return g
}

func (g *Gathering) begin() {
	g.page, g.shareEnd = g.query.emptyPage(), ""
	for shard := range uint32(g.layout.Shards) {
		g.query.shards = append(g.query.shards, shard)
	}
}

// A Guide tells where to ask first. If it is wrong, that costs only time.
type Guide interface {
	// Owner returns 0 if it has no guess.
	Owner(shard uint32) cluster.NodeID
	Silent(cluster.NodeID) bool
}

// Pass asks once for each shard that is still unserved, and reports whether the page is then whole.
func (g *Gathering) Pass(guide Guide, exchange func([]*Exchange)) bool {
	byNode := map[cluster.NodeID][]uint32{}
	for _, shard := range g.query.shards {
		node := g.next(guide, shard)
		byNode[node] = append(byNode[node], shard)
	}
	var exchanges []*Exchange
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		q := g.query
		q.shards, q.room = byNode[node], min(q.room, passRoom/len(byNode))
		if !g.withoutShares {
			q.limit = share(q.limit, len(q.shards), g.layout.Shards)
		}
		exchanges = append(exchanges, &Exchange{Node: node, Query: &q})
	}
	exchange(exchanges)
	g.query.shards = nil
	for _, e := range exchanges {
		unserved := e.Query.shards
		if e.Reply != nil {
			g.page.merge(&e.Reply.page)
			unserved = e.Reply.unserved
			if e.Reply.more && len(e.Reply.items) == e.Query.limit && e.Reply.through == g.page.through {
				g.shareEnd = e.Reply.through
			}
		}
		for _, shard := range unserved {
			g.query.shards, g.tried[shard] = append(g.query.shards, shard), append(g.tried[shard], e.Node)
		}
	}
	if len(g.query.shards) == 0 && !g.withoutShares && g.page.isCutShort(g.shareEnd) {
		g.withoutShares = true
		g.begin()
	}
	return len(g.query.shards) == 0
}

// next goes round the shard's owner, its placement, and then all other nodes, as one that is about to move may be on none of those.
func (g *Gathering) next(guide Guide, shard uint32) cluster.NodeID {
	tried, placed := g.tried[shard], g.layout.Placements[shard].Nodes
	fresh := func(node cluster.NodeID) bool {
		return node != 0 && !slices.Contains(tried, node) && !guide.Silent(node)
	}
	if owner := guide.Owner(shard); fresh(owner) {
		return owner
	}
	if at := slices.IndexFunc(placed, fresh); at >= 0 {
		return placed[at]
	}
	all := slices.Clone(placed)
	for _, node := range g.layout.Nodes {
		all = append(all, node.ID)
	}
	if at := slices.IndexFunc(all, func(node cluster.NodeID) bool { return !slices.Contains(tried, node) }); at >= 0 {
		return all[at]
	}
	delete(g.tried, shard)
	return g.next(guide, shard)
}

// Refusal is the answer if the page has not become whole.
func (g *Gathering) Refusal() *api.Answer {
	return api.Refusal(api.Cause_TIMED_OUT, fmt.Sprintf(
		"a list needs all shards, and %d of %d, such as shard %d, have no owner, are being restored, or are on nodes that are too busy: ask again",
		len(g.query.shards), g.layout.Shards, slices.Min(g.query.shards)))
}

// Page returns the page once it is whole. A record without Found may have expired, and must be read alone.
func (g *Gathering) Page() (*api.RecordPage, error) {
	page := new(api.RecordPage)
	if g.page.more {
		page.Next = g.page.through
	}
	for _, it := range g.page.items {
		var r api.Record
		if err := r.UnmarshalVT(it.record); err != nil {
			return nil, err
		}
		page.Records = append(page.Records, &api.KeyedRecord{
			Key: it.key, Found: len(it.record) > 0, Counters: r.Counters, States: r.States, Histories: r.Histories, ExpiresAt: r.ExpiresAt,
		})
	}
	return page, nil
}
