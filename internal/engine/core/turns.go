package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/model/call"
)

// A log entry costs its replicas more than deciding a write does, and a round seldom has two calls for a shard.
// A short run of a lane also spends much of its time fetching its own code and tables. Longer rounds would mend both,
// but a write waits for several of those. So while processors are short, the owners get their calls only once
// in a lap, all in the same round. That is their turn. See journal/one-turn.md.

const (
	// With fewer than worthALap calls in one, few would share an entry, and their clients may be waiting for them to send more.
	worthALap = 400
	// countingTime is how long arrivals are counted to judge that.
	countingTime = 50 * time.Millisecond
)

// turns decides which rounds give the owners their calls.
type turns struct {
	// come is set if this round does. The last that did was due at last, and the next is due a lap later.
	come      bool
	last, lap time.Duration
	// laps numbers the present lap. When that comes round again, a few calls wait that need not.
	laps uint16
	// shards is indexed by shard. It is small, so that a call's arrival needs no look at its slot.
	shards []turnOfShard

	// rate is the calls a second before countedFrom, and counted those since.
	rate        float64
	counted     int
	countedFrom time.Duration
	// eager is Config.EagerTurns.
	eager bool
}

type turnOfShard struct {
	// owned is as of the slot's last flush. A call for another node's shard waits there, and not here too.
	owned bool
	// heldIn is the number of the last lap in which a call has waited. Later ones must wait behind that, whoever owns the shard.
	heldIn uint16
}

// early has a lane's calls that wait for the turn, in order.
type early struct{ calls, visitors []arrival }

func (e *early) isEmpty() bool { return len(e.calls)+len(e.visitors) == 0 }

// begin comes before a round's calls. With a lap of 0, each round is a turn.
func (t *turns) begin(now, lap time.Duration) {
	if passed := now - t.countedFrom; passed >= countingTime {
		t.rate, t.counted, t.countedFrom = float64(t.counted)/passed.Seconds(), 0, now
	}
	if t.rate*lap.Seconds() < worthALap && !t.eager {
		lap = 0
	}
	t.lap = lap
	if t.come = now >= t.due(); t.come {
		// A late round does not move the later turns, as clients time their packets by them.
		t.last, t.laps = now-(now-t.last)%max(lap, 1), t.laps+1
	}
}

func (t *turns) due() time.Duration { return t.last + t.lap }

// Turn returns when the last turn was due, and the lap. That is 0 while each round is a turn.
func (c *Core) Turn() (last, lap time.Duration) { return c.turns.last, c.turns.lap }

// EachHeld shows the calls that wait for the next turn. A visitor is one from another node.
func (c *Core) EachHeld(visit func(shard uint32, held *call.Call, visitor bool)) {
	for _, l := range c.lanes {
		for _, a := range l.early.calls {
			visit(a.slot.shard, a.call, false)
		}
		for _, a := range l.early.visitors {
			visit(a.slot.shard, a.call, true)
		}
	}
}

// holds counts a call that has not come by another node, and reports whether it must wait.
func (t *turns) holds(shard uint32) bool {
	t.counted++
	if t.come {
		return false
	}
	s := &t.shards[shard]
	if s.owned {
		s.heldIn = t.laps
	}
	return s.heldIn == t.laps
}

// noteOwned is called by the shard's lane.
func (t *turns) noteOwned(shard uint32, owned bool) {
	if s := &t.shards[shard]; s.owned != owned { // Other lanes read the same cache line.
		s.owned = owned
	}
}

// takeTurn gives the lanes the calls that have waited, if their turn has come. In an overload, admission's queue batches them instead.
func (c *Core) takeTurn(lap time.Duration) {
	if c.round.overloaded {
		lap = 0
	}
	for _, l := range c.lanes {
		c.turns.counted, l.visited = c.turns.counted+l.visited, 0
	}
	if c.turns.begin(c.now.Mono, lap); !c.turns.come {
		return
	}
	for _, l := range c.lanes {
		e := &l.early
		l.calls, l.visitors = append(l.calls, e.calls...), append(l.visitors, e.visitors...)
		e.calls, e.visitors = emptied(e.calls), emptied(e.visitors)
	}
}

// queueCall gives a call to its lane, for the next run or for the next turn.
func (c *Core) queueCall(shard uint32, next *call.Call) {
	l := c.laneOf(shard)
	list := &l.calls
	if c.turns.holds(shard) {
		list = &l.early.calls
	}
	*list = append(*list, arrival{slot: l.slot(shard), call: next})
}

// queueVisitor is queueCall for a call from another node.
func (s *slot) queueVisitor(next *call.Call) {
	s.lane.visited++
	list := &s.lane.visitors
	if !s.lane.core.turns.come {
		list = &s.lane.early.visitors
	}
	*list = append(*list, arrival{slot: s, call: next})
}
