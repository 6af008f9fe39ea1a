package sim

import (
	"time"
)

const (
	// failoverTime is the longest that a write may wait while a minority is at fault.
	failoverTime = 10 * time.Second
	// lameTime is how long writes must go on for.
	lameTime = 5 * time.Second
	// forGood outlasts any run.
	forGood = time.Hour
)

// outlastMinority breaks a minority of a cluster at rest, and leaves it broken.
// Faults that mend by themselves would hide a majority that cannot go on alone.
func (w *world) outlastMinority() {
	for _, id := range w.shuffledNodes()[:(w.shape.replicas-1)/2] {
		w.lame(w.machine(id))
	}
	for end := w.now + lameTime; w.now < end; w.runFor(w.dice.upTo(time.Second)) {
		w.insist(pick(w.dice, w.keys...))
	}
	w.reach(MinorityOutlasted)
}

func (w *world) lame(m *machine) {
	switch w.dice.IntN(6) {
	case 0:
		m.stop(w.anyEnding())
	case 1:
		m.stall(forGood)
	default:
		// Any of its links, in either direction. It may well keep a majority of some shards.
		share := pick(w.dice, 0.2, 0.5, 0.8)
		for _, other := range w.machines {
			if w.dice.chance(share) {
				w.cut(m, other, forGood)
			}
			if w.dice.chance(share) {
				w.cut(other, m, forGood)
			}
		}
	}
}

// insist offers a write to one node after another, and demands an outcome in time.
func (w *world) insist(key string) {
	c := w.newClient()
	_, now := w.clusterTimes()
	c.offset = int64(now) - w.now.Microseconds()
	wr, began := c.draft(key), w.now
	for i := w.dice.IntN(len(w.machines)); wr.final == nil && !wr.expired; i++ {
		if w.now-began > failoverTime {
			w.violate(Liveness, "%v has no outcome after %v, with only a minority at fault", wr, failoverTime)
		}
		w.submitWrite(w.machines[i%len(w.machines)], wr)
		w.runFor(200 * time.Millisecond)
	}
}
