package server

import (
	"math"
	"slices"
	"time"
)

// Under overload, room at the gate appears after each of the node's rounds, and
// the poller that happens to come first could take all of it, every time. So
// turns go in laps, one turn a link, and no poller goes on to a later lap than
// that of a link which another poller could not get through the gate.

func (p *poller) enqueue(l *link) {
	if !l.queued && l.wantsTurn() {
		l.queued, l.lap = true, p.server.pollers.lap.Load()+1
		p.queue = append(p.queue, l)
	}
}

// giveTurns gives each link in the queue one turn, and reports whether some have to wait.
func (p *poller) giveTurns(now time.Time) (waiting bool) {
	lastLap := p.lastFairLap()
	var done int
	var stuckLap int64
	for _, l := range p.queue {
		if p.server.gate.full() {
			stuckLap = l.lap
		}
		waiting = stuckLap != 0 || l.lap > lastLap
		if waiting {
			break
		}
		p.server.pollers.lap.CompareAndSwap(l.lap-1, l.lap)
		l.queued = false
		l.hold(false)
		l.receive(now)
		p.enqueue(l)
		done++
	}
	p.stuckLap.Store(stuckLap)
	p.queue = slices.Delete(p.queue, 0, done)

	// Those that are held already are at the front.
	for i := len(p.queue) - 1; waiting && i >= 0 && !p.queue[i].held.Load(); i-- {
		p.queue[i].hold(!p.queue[i].closed)
	}
	return waiting
}

func (p *poller) lastFairLap() int64 {
	last := int64(math.MaxInt64)
	for _, other := range p.server.pollers.all {
		if lap := other.stuckLap.Load(); other != p && lap != 0 {
			last = min(last, lap)
		}
	}
	return last
}
