package clock

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// smallCluster is the most nodes that all send their tables to all.
const smallCluster = 9

func scaleOf(nodes int) int64 {
	if nodes <= smallCluster {
		return 1
	}
	return 4
}

// A reading is what one node's clocks showed at one moment. It is zero if none has been heard.
type reading struct {
	boot                      uint64
	mono, uptime, wall, guess int64
	// logged is the latest time that the node has told, or has in a log.
	logged int64
}

// A row is a node's newest reading.
type row struct {
	node cluster.NodeID
	reading
	// It has been in tables since heldSince, by our monotonic clock. Travel bounds its time on the way.
	heldSince, travel int64
	// tally is how far its uptime has risen, in the terms of our stopwatch.
	tally int64
}

// table has a row for each node that is not gone.
type table struct {
	own  *row
	rows []*row
	byID map[cluster.NodeID]*row
	// least is the fewest rows that make a vote.
	least                  int
	scale, patience, lease int64
	// news is set if a row has changed since the last count, at which counted counted.
	news    bool
	counted []*row
	values  []int64
}

func (t *table) seat(layout *cluster.Map) {
	before := t.byID
	t.rows, t.byID = nil, map[cluster.NodeID]*row{t.own.node: t.own}
	for _, node := range layout.Present(t.own.node) {
		if node.ID == t.own.node {
			continue
		}
		r := before[node.ID]
		if r == nil {
			r = &row{node: node.ID}
		}
		t.rows, t.byID[node.ID] = append(t.rows, r), r
	}
	t.rows = append(t.rows, t.own)
	// One node of two would be half. Unless it can serve a shard alone, it has no reason to trust its own clock.
	t.least = max((len(t.rows)+1)/2, min(layout.Replicas, len(t.rows))/2+1)
	t.scale, t.lease, t.news = scaleOf(len(t.rows)), Lease(layout.Window).Microseconds(), true
}

func (t *table) held(r *row) int64 {
	if r == t.own {
		return 0
	}
	return t.own.mono - r.heldSince
}

// age is the most that a row may be old.
func (t *table) age(r *row) int64 { return t.held(r) + r.travel }

// aged is how much time a row is taken to have missed, given a share of its travel. Our own clock has measured that, so it is bounded.
func (t *table) aged(r *row, halvesOfTrips int64) int64 {
	return min(t.held(r)+r.travel*halvesOfTrips/2, t.patience)
}

func (t *table) counts(r *row) bool {
	return r.guess != 0 && t.held(r) <= t.patience && t.age(r) <= t.lease
}

// count finds the rows that count. If they are enough for a vote, it returns an age that enough do not pass.
func (t *table) count() (lag int64, enough bool) {
	t.counted, t.news = t.counted[:0], false
	for _, r := range t.rows {
		if t.counts(r) {
			t.counted = append(t.counted, r)
		}
	}
	if len(t.counted) < t.least {
		return 0, false
	}
	return -t.reached(func(r *row) int64 { return -t.age(r) }), true
}

// reached returns the vote on a value.
func (t *table) reached(value func(*row) int64) int64 {
	t.values = t.values[:0]
	for _, r := range t.counted {
		t.values = append(t.values, value(r))
	}
	slices.Sort(t.values)
	return t.values[max(len(t.values)-(len(t.rows)/2+1), 0)]
}

// covered returns a moment before which no node had told or logged more than a time, or 0 if the rows do not show one.
func (t *table) covered(time int64) int64 {
	var oldest int64
	for _, r := range t.rows {
		if r.guess == 0 || r.logged > time {
			return 0
		}
		oldest = max(oldest, t.age(r))
	}
	return t.own.mono - oldest
}

// appendTable encodes the floor, the mark and the rows that count.
func (c *Clock) appendTable(buf []byte) []byte {
	buf = codec.AppendUint(codec.AppendUint(buf, c.floor), c.mark.At)
	for _, r := range c.rows {
		if c.counts(r) {
			buf = codec.AppendFixed(codec.AppendUint(buf, r.node), r.boot)
			for _, n := range [...]int64{r.mono, r.mono - r.uptime, r.guess, fold(r.wall - r.guess), fold(r.logged - r.guess), c.held(r), r.travel} {
				buf = codec.AppendUint(buf, n)
			}
		}
	}
	return buf
}

// fold keeps the encoding of a difference short, whatever its sign.
func fold(n int64) int64    { return int64(protowire.EncodeZigZag(n)) }
func unfold(n uint64) int64 { return protowire.DecodeZigZag(n) }

// merge takes a peer's table, whose packet has completed a round trip.
func (c *Clock) merge(data []byte, trip time.Duration) {
	in := codec.NewReader(data)
	floor, mark := int64(in.Uint()), in.Uint()
	for in.More() {
		var n [7]uint64
		node, boot := cluster.NodeID(in.Uint()), in.Fixed()
		if in.Uints(n[:]); in.Err() != nil {
			return
		}
		guess := int64(n[2])
		c.take(row{
			node:      node,
			reading:   reading{boot: boot, mono: int64(n[0]), uptime: int64(n[0] - n[1]), guess: guess, wall: guess + unfold(n[3]), logged: guess + unfold(n[4])},
			heldSince: c.own.mono - int64(n[5]), travel: int64(n[6]) + trip.Microseconds(),
		})
	}
	c.floor = max(c.floor, floor)
	c.mark.Raise(mark)
}

// take keeps a row if it is newer than ours. Between two runs of a node, only their ages can tell.
func (c *Clock) take(r row) {
	old := c.byID[r.node]
	switch {
	case old == nil || old == c.own:
		return
	case r.boot == old.boot && r.mono > old.mono:
		r.tally = old.tally + r.uptime - old.uptime
	case r.boot != old.boot && (c.age(&r) < c.age(old) || !c.counts(old)):
		r.tally = c.stopwatch.ran
	default:
		return
	}
	*old, c.news = r, true
}
