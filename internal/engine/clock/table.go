package clock

import (
	"cmp"
	"math/rand/v2"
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

// A row is the newest that one node's clocks are known to have shown. Its guess is 0 if none has been heard.
type row struct {
	node                      cluster.NodeID
	boot                      uint32
	mono, uptime, wall, guess int64
	// logged is the latest time that the node has told, or has in a log.
	logged int64
	// Its map had so many nodes, at that revision.
	nodes, revision int64
	// It has been in tables since heldSince, by our monotonic clock. Travel bounds its time on the way.
	heldSince, travel int64
	// tally is how far its uptime has risen, in the terms of our stopwatch. It is adrift once it has missed some time, until it is set level.
	tally  int64
	adrift bool
	partner
}

// table has all the nodes of the map. Only rows, which leaves out those that are gone, have a vote.
type table struct {
	own       *row
	all, rows []*row
	byID      map[cluster.NodeID]*row
	// established has those of rows whose nodes are not joining, and admitted also those that are about to end that.
	established, admitted []*row
	// joinsInSteps is set in format 10: see joiners.go.
	joinsInSteps bool
	// least is the fewest rows that make a vote in any case. The last count was among so many voters.
	least, voters          int
	scale, patience, lease int64
	// news is set if a row has changed since the last count, at which counted counted.
	news    bool
	counted []*row
	values  []int64

	random *rand.Rand
	// At nextBeat it is the turn of a place in all. Those that are greeted get the table at once.
	nextBeat time.Duration
	turn     int
	greeted  []cluster.NodeID
	encoded  []byte
}

// TakeMap follows the cluster's nodes.
func (t *table) TakeMap(layout *cluster.Map) {
	before, voters := t.byID, t.rows
	t.all, t.rows, t.byID = []*row{t.own}, []*row{t.own}, map[cluster.NodeID]*row{t.own.node: t.own}
	for _, node := range layout.Nodes {
		if r := cmp.Or(before[node.ID], &row{node: node.ID}); node.ID != t.own.node {
			if t.all, t.byID[node.ID] = append(t.all, r), r; !node.Gone {
				t.rows = append(t.rows, r)
			}
		}
	}
	t.takeJoiners(layout)
	// One node of two would be half. Unless it can serve a shard alone, it has no reason to trust its own clock.
	t.least = min(layout.Replicas, len(t.rows), 2)
	if slices.ContainsFunc(layout.Placements, func(p cluster.Placement) bool { return len(p.Nodes) == 1 && p.Nodes[0] == t.own.node }) {
		t.least = 1
	}
	t.own.nodes, t.own.revision = int64(len(t.rows)), int64(layout.Revision)
	t.scale, t.lease, t.news = scaleOf(len(t.rows)), Lease(layout.Window).Microseconds(), true
	if !slices.Equal(voters, t.rows) {
		t.draw()
	}
}

func (t *table) held(r *row) int64 { return t.own.mono - r.heldSince }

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
	t.counted, t.news, t.voters = t.counted[:0], false, len(t.rows)
	for _, r := range t.rows {
		if t.counts(r) {
			t.counted = append(t.counted, r)
			// The cluster may have grown while we were away, and half of our old map be a minority.
			if r.revision > t.own.revision {
				t.voters = max(t.voters, int(r.nodes))
			}
		}
	}
	if !t.suffice(len(t.counted)) || t.restsOnJoiners() {
		if !t.establishedSuffice() {
			return 0, false
		}
		t.counted = slices.DeleteFunc(append(t.counted[:0], t.established...), func(r *row) bool { return !t.counts(r) })
		t.voters = len(t.established)
	}
	return -t.reached(func(r *row) int64 { return -t.age(r) }), true
}

func (t *table) suffice(rows int) bool { return rows >= max(t.least, (t.voters+1)/2) }

// reached returns the vote on a value.
func (t *table) reached(value func(*row) int64) int64 {
	t.values = t.values[:0]
	for _, r := range t.counted {
		t.values = append(t.values, value(r))
	}
	slices.Sort(t.values)
	return t.values[max(len(t.values)-(t.voters/2+1), 0)]
}

// freshReached returns a time that all rows within the patience have reached, or 0 if they are too few.
// Half of the nodes would vote so if the others were cut off, and a slow link must cost them no more than that.
func (t *table) freshReached(time func(*row) int64) int64 {
	t.values = t.values[:0]
	for _, r := range t.counted {
		if t.age(r) <= t.patience {
			t.values = append(t.values, time(r))
		}
	}
	if !t.suffice(len(t.values)) {
		return 0
	}
	return slices.Min(t.values)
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

// appendTable encodes whether the node tells the time, its floor and its mark, and the rows that count, but for the receiver's.
// Times go as their differences from the node's guess, which are short.
func (c *Clock) appendTable(buf []byte, to cluster.NodeID) []byte {
	base := c.own.guess
	short := func(time int64) uint64 { return protowire.EncodeZigZag(time - base) }
	buf = codec.AppendUints(codec.AppendBool(buf, c.now.Sure()), uint64(base), uint64(c.own.revision), short(c.floor), short(int64(c.mark.At)))
	for _, r := range c.rows {
		if r.node != to && c.counts(r) {
			buf = codec.AppendUints(buf, uint64(r.node), uint64(r.boot), uint64(r.mono), uint64(r.mono-r.uptime),
				short(r.wall), short(r.guess), short(r.logged), uint64(c.held(r)), uint64(r.travel), uint64(r.nodes), protowire.EncodeZigZag(r.revision-c.own.revision))
		}
	}
	return buf
}

// merge takes a peer's table, whose packet has completed a round trip.
func (c *Clock) merge(data []byte, trip time.Duration) {
	in := codec.NewReader(data)
	tells, base, revision := in.Bool(), int64(in.Uint()), int64(in.Uint())
	number := func() int64 { return int64(in.Uint()) }
	moment := func() int64 { return base + protowire.DecodeZigZag(in.Uint()) }
	floor, mark := moment(), moment()
	for in.Err() == nil && in.More() {
		r := row{node: cluster.NodeID(number())}
		r.boot, r.mono = uint32(number()), number()
		r.uptime, r.wall, r.guess, r.logged = r.mono-number(), moment(), moment(), moment()
		r.heldSince, r.travel = c.own.mono-number(), number()+trip.Microseconds()
		r.nodes, r.revision = number(), revision+protowire.DecodeZigZag(in.Uint())
		if in.Err() == nil {
			c.take(r)
		}
	}
	if in.Err() == nil {
		c.floor, c.othersTell = max(c.floor, floor), c.othersTell || tells
		c.mark.Raise(uint64(mark))
	}
}

// take keeps a row if it is newer than ours. Between two runs of a node, only their ages can tell.
func (c *Clock) take(r row) {
	old := c.byID[r.node]
	switch {
	case old == nil || old == c.own:
		return
	case c.counts(old) && !c.counts(&r):
		return // It came by way of a node that has been paused.
	case r.boot == old.boot && r.mono > old.mono:
		r.tally, r.adrift = old.tally, old.adrift || r.mono-r.uptime != old.mono-old.uptime
		if !old.adrift {
			r.tally += r.uptime - old.uptime
		}
	case r.boot != old.boot && (c.age(&r) < c.age(old) || !c.counts(old)):
		r.tally, r.adrift = old.tally, true
	default:
		return
	}
	r.partner = old.partner
	*old, c.news = r, true
}
