package server

import (
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
)

// Work is counted in units, so that one number bounds both calls and memory.
// An ordinary call is one unit, and each KiB of its request is one more.
const (
	// The limit on pressure is the work that the node got through in the last
	// reviews, which keeps the queue inside the node to about that much time.
	reviewInterval = 50 * time.Millisecond
	recentReviews  = 4
	minLimit       = 4 << 10
	maxLimit       = 32 << 10

	// A shard is stalled after this many reviews with calls open and none served.
	stalledReviews = 4
	// minShare is the least that one shard may add to the pressure.
	minShare = 1 << 10

	// swampedReviews is how long streams must have waited for the node to count as swamped.
	// The backlog of a failover is gone sooner.
	swampedReviews = 20
	// backlogReviews bridges the moments in which a backlog waits at other nodes.
	backlogReviews = 30

	// maxAside bounds the work that is open and adds no pressure.
	maxAside = 96 << 10
	// unitMemory is about what a unit holds in this node and in its owner's.
	unitMemory = 2 << 10
	// maxPerStream bounds one client: a connection, or all those of a token's name.
	// Work set aside may fill only half of it.
	maxPerStream = 4 << 10

	// historyUnits allows for an answer far larger than its request.
	historyUnits = 4
)

// gate decides what work enters the node.
//
// Refusing a request costs nearly as much as serving it, so a node that refuses
// two requests in three has little left for the third. Instead, while the gate
// is busy, streams are not read and TCP holds their clients back.
//
// Not reading holds back all shards alike, so it must not be the fault of a few.
// Work for a stalled shard, and whatever a hot shard has beyond its share, is
// set aside: it enters without adding to the pressure, and when there is too
// much of it, it alone is refused.
type gate struct {
	shards atomic.Pointer[[]shardLoad]
	// roomAside is maxAside, or less if memory is short. Were the open work to
	// fill the heap, collections would stall every shard, and it would never drain.
	roomAside int64

	open    atomic.Int64 // all work that awaits its reply
	shared  atomic.Int64 // the part of open that is within its shard's share
	stalled atomic.Int64 // the part of shared that was for stalled shards, at the last review
	limit   atomic.Int64
	waiting atomic.Int64 // streams that are held back
	closed  atomic.Bool
	// swamped means that the node has long had more work than it can do. It then
	// spends as little as it can on copies and on packets: see turn.go and gather.go.
	swamped atomic.Bool
	// backlogged counts down the reviews since streams last waited.
	backlogged atomic.Int64

	// Only review uses these.
	recent  [recentReviews]int64
	reviews int
	// crowded counts the reviews that found streams waiting, less those that did not.
	crowded int
}

type shardLoad struct {
	share   int64
	open    atomic.Int64
	served  atomic.Int64 // since the last review
	stalled atomic.Bool
	quiet   int // reviews in a row with calls open and none served
}

// ticket is one call's part of the open work.
type ticket struct {
	shard *shardLoad
	units int64
}

func newGate() *gate {
	g := &gate{roomAside: maxAside}
	g.limit.Store(minLimit)
	g.setShards(1)
	return g
}

// setShards starts a fresh table. Tickets from the last one stay good.
func (g *gate) setShards(count int) {
	shards := make([]shardLoad, count)
	for i := range shards {
		shards[i].share = max(minShare, 2*maxLimit/int64(count))
	}
	g.shards.Store(&shards)
}

func (g *gate) close() { g.closed.Store(true) }

func (g *gate) pressure() int64 { return max(0, g.shared.Load()-g.stalled.Load()) }

// full reports whether new work should wait. A closed gate refuses instead.
func (g *gate) full() bool { return g.pressure() >= g.limit.Load() && !g.closed.Load() }

// busy reports whether new work would go past others that wait.
func (g *gate) busy() bool { return g.waiting.Load() > 0 || g.full() }

// enter admits a request of size bytes, from a client that has mine units
// open, or returns the refusal. Minding busy is the caller's part.
func (g *gate) enter(request *api.Request, size int, mine int64) (ticket, *api.Answer) {
	if g.closed.Load() {
		return ticket{}, api.Refusal(api.Cause_NOT_SERVING, "this node is stopping: retry the same id on another")
	}
	shards := *g.shards.Load()
	t := ticket{shard: &shards[api.ShardOf(request.Key(), len(shards))], units: 1 + int64(size>>10)}
	if request.GetHistory() != nil {
		t.units = historyUnits
	}

	aside := t.shard.stalled.Load() || t.shard.open.Load() >= t.shard.share
	switch open := g.open.Load(); {
	case aside && (open-g.pressure() >= g.roomAside || mine >= maxPerStream/2):
		return ticket{}, overloaded("too many requests are waiting for this shard")
	case open >= g.roomAside+2*maxLimit:
		return ticket{}, overloaded("this node has too many requests open")
	case mine >= maxPerStream:
		return ticket{}, overloaded("this client has too many requests open")
	}
	g.count(t.shard, t.units)
	return t, nil
}

func overloaded(why string) *api.Answer {
	return api.Refusal(api.Cause_OVERLOADED, why+": retry the same id after a pause")
}

// leave gives back the ticket of a call that got response.
func (g *gate) leave(t ticket, response *api.Response) {
	g.count(t.shard, -t.units)
	// A shard without an owner answers too, but only with UNKNOWN.
	if response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
		t.shard.served.Add(t.units)
	}
}

func (g *gate) count(shard *shardLoad, change int64) {
	g.open.Add(change)
	after := shard.open.Add(change)
	g.shared.Add(min(after, shard.share) - min(after-change, shard.share))
}

// review finds the stalled shards and sets the limit. It runs every reviewInterval.
//
// Time in which the node is strained counts against no shard. All are slow then, and
// to set them all aside would open the gate just when it is needed.
func (g *gate) review(strained bool) {
	var served, stalled int64
	shards := *g.shards.Load()
	for i := range shards {
		shard := &shards[i]
		if shard.open.Load() == 0 && shard.served.Load() == 0 && shard.quiet == 0 {
			continue // Plain loads keep an idle node cheap.
		}
		open, progress := shard.open.Load(), shard.served.Swap(0)
		served += progress
		if !strained {
			shard.quiet++
		}
		if open == 0 || progress > 0 {
			shard.quiet = 0
		}
		shard.stalled.Store(shard.quiet >= stalledReviews)
		if shard.quiet >= stalledReviews {
			stalled += min(open, shard.share)
		}
	}
	g.stalled.Store(stalled)

	g.recent[g.reviews%recentReviews] = served
	g.reviews++
	var sum int64
	for _, units := range g.recent {
		sum += units
	}
	g.limit.Store(min(max(sum, minLimit), maxLimit))
	g.reviewQueue()
}

// Backlogged reports whether streams have lately had to wait. Work that can wait longer should.
func (s *Server) Backlogged() bool { return s.gate.backlogged.Load() > 0 }

func (g *gate) reviewQueue() {
	if g.waiting.Load() > 0 {
		g.crowded = min(g.crowded+1, 2*swampedReviews)
		g.backlogged.Store(backlogReviews)
	} else {
		g.crowded = max(g.crowded-1, 0)
		g.backlogged.Store(max(g.backlogged.Load()-1, 0))
	}
	g.swamped.Store(g.crowded >= swampedReviews)
}
