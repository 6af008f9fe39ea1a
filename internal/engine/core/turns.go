package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A log entry costs its replicas more than deciding a write does, and a round seldom has two calls for a shard.
// Longer rounds would mend that, but a write waits for three or four of those. So while processors
// are short, the shards take turns at being given their calls. A call then waits once, for half a lap on average.

const (
	// turnsInLap is about as many as a lap has rounds. Each turn has shards of every lane.
	turnsInLap = 8
	// With fewer than worthALap calls in one, few would share an entry, and their clients may be waiting for them to send more.
	worthALap = 400
	// countingTime is how long arrivals are counted to judge that.
	countingTime = 50 * time.Millisecond
)

// turns holds the calls that have arrived, until their shards' turns.
type turns struct {
	waiting [turnsInLap][]heldCall
	count   int
	// next is the turn that comes at due.
	next int
	due  time.Duration
	// lap is the one in use.
	lap time.Duration

	// rate is the calls a second before countedFrom, and counted those since.
	rate        float64
	counted     int
	countedFrom time.Duration
}

type heldCall struct {
	shard uint32
	call  *call.Call
}

// Lap returns how far apart calls that arrive together may now be given to their shards.
func (c *Core) Lap() time.Duration { return c.turns.lap }

func (t *turns) add(shard uint32, c *call.Call) {
	turn := &t.waiting[shard/wire.Sections%turnsInLap]
	*turn, t.count, t.counted = append(*turn, heldCall{shard, c}), t.count+1, t.counted+1
}

// take gives out the calls whose turns have come, each shard's in order. With a lap of 0 that is all of them.
func (t *turns) take(now, lap time.Duration, give func(shard uint32, c *call.Call)) {
	if passed := now - t.countedFrom; passed >= countingTime {
		t.rate, t.counted, t.countedFrom = float64(t.counted)/passed.Seconds(), 0, now
	}
	if t.rate*lap.Seconds() < worthALap {
		lap = 0
	}
	t.lap = lap
	step := lap / turnsInLap
	t.due = min(max(t.due, now-lap+step), now+step)
	for taken := 0; taken < turnsInLap && t.due <= now; taken++ {
		turn := &t.waiting[t.next]
		for _, held := range *turn {
			give(held.shard, held.call)
		}
		t.count -= len(*turn)
		*turn, t.next, t.due = emptied(*turn), (t.next+1)%turnsInLap, t.due+step
	}
}
