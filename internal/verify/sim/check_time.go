package sim

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// The checks of time go by true time, and by what the simulator itself has done to clocks, links and processes.
// No node's word excuses anything. Their limits are written out here, so that a change to the engine's does not move them.

// anyTime is longer than any clock is wrong by.
const anyTime = 1000 * forGood

func (s *shape) scale() time.Duration {
	if s.nodes > 9 {
		return 4
	}
	return 1
}

// tolerance is how far the times of nodes with sound clocks may differ.
func (s *shape) tolerance() time.Duration { return s.scale() * time.Second / 2 }

// lead is how far any node's time may pass one that half have reached. With a wrong clock it goes by the ages of rows, which count for a contact time-out at most.
func (w *world) lead() time.Duration {
	if w.time.spoilt {
		return w.shape.scale()*4*time.Second + w.shape.tolerance()
	}
	return w.shape.tolerance()
}

func (s *shape) grace() time.Duration { return s.window / 15 }

// lease is the greatest age of a word from another node that still counts.
func (s *shape) lease() time.Duration { return max(s.grace(), 10*time.Second) }

// timeline has what has been done to the clocks so far, and the latest time that they have led to.
type timeline struct {
	// highest is the latest that a sound node has told.
	highest uint64
	// acknowledged is the latest that a write has been logged with whose client was told so.
	acknowledged uint64
	// spoilt is set once any clock has been wrong, and halfOff once half have been.
	spoilt, halfOff bool
	// loose is set once half of the nodes may have put the time ahead at once: by starting on fast wall clocks, or by their monotonic ones.
	loose bool
	// steeredFrom is since when half of the wall clocks may have been ahead, or 0.
	steeredFrom time.Duration
	// wild is set once half of the monotonic clocks have been wrong. Slewed is set once any has run at another rate.
	wild, slewed bool
	leaps        int
	// wokeAt is when the latest suspension ends.
	wokeAt time.Duration
}

func (w *world) trueTime() int64 { return epoch + w.now.Microseconds() }

// ahead returns how far a cluster time is ahead of true time.
func (w *world) ahead(of uint64) time.Duration {
	return time.Duration(int64(of)-w.trueTime()) * time.Microsecond
}

func micros(span uint64) time.Duration { return time.Duration(span) * time.Microsecond }

func scaled(factor float64, d time.Duration) time.Duration { return time.Duration(factor * float64(d)) }

// drifted is how far a sound clock may have strayed by now.
func (w *world) drifted() time.Duration { return scaled(w.shape.drift, w.now) + 20*time.Millisecond }

func (w *world) half(nodes []cluster.Node, holds func(*machine) bool) bool {
	count := 0
	for _, node := range nodes {
		if holds(w.machine(node.ID)) {
			count++
		}
	}
	return 2*count >= len(nodes)
}

// weighClocks sees what the wrong clocks come to among some node's list of the nodes.
func (w *world) weighClocks(nodes []cluster.Node) {
	t := &w.time
	t.halfOff = t.halfOff || w.half(nodes, (*machine).isSpoilt)
	t.wild = t.wild || w.half(nodes, func(m *machine) bool { return m.wrongClock })
	t.loose = t.loose || w.half(nodes, func(m *machine) bool { return m.wrongClock || m.startedAhead })
	if t.steeredFrom == 0 && w.half(nodes, func(m *machine) bool { return m.wrongClock || m.wasAhead }) {
		t.steeredFrom = w.now
	}
}

// mayBeAhead returns how far a time may be ahead that half have reached, unless the time is loose.
func (w *world) mayBeAhead() time.Duration {
	if from := w.time.steeredFrom; from != 0 {
		// A wall clock that is only a little ahead is followed as it is.
		return w.drifted() + (w.now-from)/100 + w.shape.tolerance()
	}
	return w.drifted()
}

func (p *process) tellsTime() bool { return p != nil && p.core != nil && p.core.Now().Sure() }

func (p *process) hasSoundTime() bool {
	return p.tellsTime() && (!p.machine.wrongClock || p.world.time.wild)
}

// clusterTimes returns the range of the times of the sound nodes that tell one, or zeros.
func (w *world) clusterTimes() (slowest, fastest uint64) {
	for _, m := range w.machines {
		if p := m.process; p.hasSoundTime() {
			now := p.clusterTime()
			fastest = max(fastest, now)
			if slowest == 0 || now < slowest {
				slowest = now
			}
		}
	}
	return slowest, fastest
}

// frontier returns the latest time that a sound node has told, or would now.
func (w *world) frontier() uint64 {
	_, fastest := w.clusterTimes()
	return max(w.time.highest, fastest)
}

// beginRound comes before the node reads its clocks.
func (w *world) beginRound(p *process) {
	if m := p.machine; p.roundWas == 0 && w.ahead(m.wall()) > w.drifted() {
		m.startedAhead = true
	}
	p.roundWas = w.now
	if w.time.spoilt {
		w.weighClocks(p.core.Map().Present(p.machine.id))
		w.weighClocks(p.machine.layout.Present(p.machine.id))
	}
}

// checkTime sees a node's time after a round.
func (w *world) checkTime(p *process) {
	now, m := p.core.Now().Cluster, p.machine
	if p.tellsTime() != p.toldTime {
		p.toldTime = p.tellsTime()
		w.logf("%v tells the time: %v, ahead by %v", m, p.toldTime, w.ahead(max(now, epoch)))
	}
	if !p.toldTime {
		p.unheardFrom = 0
		return
	}
	p.toldAt = w.now
	if p.hasSoundTime() {
		w.time.highest = max(w.time.highest, now)
	}
	limit := w.mayBeAhead()
	if w.hasWrongClocks() || m.isSpoilt() { // A wrong clock also dates the rows that its node passes on.
		limit += w.lead()
	}
	if ahead := w.ahead(now); ahead > limit && !w.time.loose {
		w.violate(TrueTime, "the time of %v is ahead by %v", m, ahead)
	}
	if mark := p.core.Witnessed(); mark < p.mark || w.ahead(mark) > limit+w.drifted() && !w.time.loose {
		w.violate(TokensEnd, "%v ends tokens by a time that is ahead by %v, and was by %v", m, w.ahead(mark), w.ahead(p.mark))
	} else {
		p.mark = mark
	}
	if behind := -w.ahead(now); behind > w.mayBeBehind(p) {
		w.violate(TrueTime, "the time of %v is behind by %v", m, behind)
	}
	// A slow clock makes a word look a tenth younger, and one that stands still by any amount.
	oldest := w.now - w.shape.lease()*10/9 - watchPeriod
	heard := func(other *machine) bool { return other == m || p.heard[other.id] > max(oldest, 0) }
	w.since(&p.unheardFrom, w.load == nil && w.time.wokeAt < max(oldest, 1) && !w.half(p.core.Map().Present(m.id), heard))
	if p.unheardFrom != 0 && w.now > p.unheardFrom+2*watchPeriod { // A new map counts from the next vote.
		w.violate(TrueTime, "%v tells the time, though it has not lately heard from half of the nodes", m)
	}
}

// mayBeBehind returns how far the time that a node tells may lag.
func (w *world) mayBeBehind(p *process) time.Duration {
	switch {
	case !w.time.halfOff && p.nearRightClocks:
		return w.drifted() + w.shape.tolerance() + watchPeriod
	case !w.time.spoilt:
		return w.drifted() + w.shape.lease()
	}
	return anyTime
}
