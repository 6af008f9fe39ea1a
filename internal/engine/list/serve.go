package list

import (
	"errors"
	"slices"
	"unicode/utf8"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A query passes over so many erased or hidden records. Each shard gets its share, or else the least.
const mostPassed, leastPassed = 32 << 10, 32

// ErrBusy is for a node that has no time to read. It leaves the shards unserved, as one that failed would be spared the next queries too.
var ErrBusy = errors.New("this node is busy with other lists")

// Source is the node that serves one query.
type Source interface {
	// Prove returns the applied times of those shards whose replicas soon have a proof for a moment after the call, and the cluster's time.
	Prove(shards []uint32) (_ map[uint32]entry.Times, now uint64, _ error)
	// List reads the store, from a key on.
	List(shards []uint32, from string, into state.Collector) error
	// Kept reports whether the node still has all the replicas that were proven, and which of their shards have skipped time since.
	Kept() (kept bool, skipped []uint32, _ error)
}

// Serve answers a query.
func Serve(q *Query, layout *cluster.Map, source Source) (*Reply, error) {
	unknown := func(shard uint32) bool { return int(shard) >= layout.Shards }
	if q.lineage != layout.LineageName() || slices.ContainsFunc(q.shards, unknown) {
		return nil, errors.New("the query is for another cluster, or another lineage")
	}
	times, now, err := source.Prove(q.shards)
	if err != nil {
		return nil, err
	}
	var proven, unserved []uint32
	for _, shard := range q.shards {
		if _, ok := times[shard]; ok {
			proven = append(proven, shard)
		} else {
			unserved = append(unserved, shard)
		}
	}
	// read takes so many shards for begun already. If that is all of them, no share applies.
	read := func(begun int) (*collector, error) {
		c := &collector{
			Reply: Reply{page: q.emptyPage(), unserved: unserved}, now: now, times: times, wanted: q.limit, begun: begun, shards: len(proven),
			passed: map[uint32]passed{}, mayPass: max(mostPassed/max(len(proven), 1), leastPassed),
		}
		return c, source.List(proven, q.from, c)
	}
	c, err := read(0)
	if err == nil && c.isCutShort(c.shareEnd) {
		c, err = read(len(proven))
	}
	none := &Reply{page: q.emptyPage(), unserved: q.shards}
	if err == ErrBusy {
		return none, nil
	} else if err != nil {
		return nil, err
	}
	kept, skipped, err := source.Kept()
	if !kept {
		return none, err
	}
	for i, it := range c.items {
		if slices.Contains(skipped, api.ShardOf(it.key, layout.Shards)) {
			c.items[i].record, c.size = nil, c.size-len(it.record)
		}
	}
	return &c.Reply, nil
}

// collector implements state.Collector.
type collector struct {
	Reply
	now     uint64
	times   map[uint32]entry.Times
	passed  map[uint32]passed
	mayPass int
	// The page's limit is the begun shards' share of the wanted records. shareEnd is the key at which the page was last full.
	wanted, begun, shards int
	shareEnd              string
}

// passed counts the records that one shard has passed over. The page will not end before mark.
type passed struct {
	count int
	mark  string
}

func (c *collector) Begin() {
	c.begun++
	c.limit = share(c.wanted, c.begun, c.shards)
}

func (c *collector) Through() string { return c.through }

func (c *collector) Take(shard uint32, key, head []byte) {
	switch times := c.times[shard]; {
	case entry.IsPrivate(key):
	case len(head) == 0 || api.IsClaim(key) || record.Lapsed(head, &times):
		c.pass(shard, key)
	case record.Expired(head, max(times.Time, c.now)-times.Skipped):
		c.add(item{key: string(key)})
	default:
		c.add(item{string(key), record.AppendMessage(make([]byte, 0, 2*len(head)), head, times.Skipped)})
	}
	if c.more && len(c.items) == c.limit {
		c.shareEnd = c.through
	}
}

func (c *collector) pass(shard uint32, key []byte) {
	p := c.passed[shard]
	switch p.count++; p.count {
	case c.mayPass * 3 / 4:
		p.mark = string(key)
	case c.mayPass:
		c.endAt(shortestAbove(p.mark, key))
	}
	c.passed[shard] = p
}

// shortestAbove returns no more of a key than is needed to get past an earlier one. A client sees it, and the record may have been erased for privacy.
func shortestAbove(earlier string, key []byte) string {
	size := 1
	for size < len(key) && (string(key[:size]) <= earlier || !utf8.RuneStart(key[size])) {
		size++
	}
	return string(key[:size])
}
