package store

import (
	"runtime"
	"time"
)

// A chore that ran as fast as it could would fill the disk's queue, and the log's syncs would wait behind its writes.
// So chores spend credit, which the writes earn. Each kind of chore earns the weight that checkpoints add to what it
// merges. That is a little more than its work, so a merge ends shortly before the next is due: journal/even-merges.md.

// A kind is chores that keep up with the same part of the writes, and that share their places.
type kind int

const (
	onTop kind = iota
	belowTop
	onRecords
	onEventFiles
	kinds
)

func kindOn(level int) kind {
	switch level {
	case topLevel:
		return onTop
	case recordsLevel:
		return onRecords
	case eventsLevel:
		return onEventFiles
	}
	return belowTop
}

func (c *chore) kind() kind { return kindOn(c.from()) }

// fallBehind raises the urgency of one kind of chore.
func (v *survey) fallBehind(k kind, urgency int) { v.behind[k] = max(v.behind[k], urgency) }

// inflow is how fast writes come, and what the last few checkpoints have saved. Store.writing guards it.
type inflow struct {
	lately, usually rateMeter
	// taped is what Store.taped was at the last checkpoint.
	taped   int64
	size    float64
	weights [kinds]float64
	// These are the bytes of events that have come and that cuts have hidden. They go back further, as the second is from samples.
	eventsSaved, eventsHidden float64
}

func (f *inflow) add(taped int64, saved []*segment) {
	const kept, keptLonger = 0.75, 0.95
	f.eventsSaved = keptLonger*f.eventsSaved + float64(totalSize(those(saved, (*segment).isEventFile)))
	f.eventsHidden *= keptLonger
	f.taped, f.size = taped, kept*f.size+float64(taped-f.taped)
	for k := range f.weights {
		f.weights[k] *= kept
	}
	for _, s := range saved {
		f.weights[kindOn(s.level)] += float64(s.weight())
	}
	f.weights[belowTop] = f.weights[onTop]
}

// An allowance is the credit that a chore earns: for each byte applied, or for each second if that gives more.
type allowance struct {
	perByte, perSecond float64
	// yielded is the part of perSecond that it goes without while calls are waiting for processors.
	yielded float64
	// Each step of urgency adds as much again. At maxUrgency a chore needs no credit.
	urgency int
}

// An idle node has no syncs to hold up, so each chore gets so many times the speed that all share otherwise.
const idleFactor = 4

// A merge of runs only saves reads, and that speed can take a fifth of a small machine. So it gets so many times less while it holds up calls.
const lateFactor = 16

// dealCredit gives the running chores their allowances. The caller holds s.writing.
func (s *Store) dealCredit(v *survey) {
	speed := float64(s.tempo.speed) / float64(len(s.running))
	if v.idle {
		speed = idleFactor * float64(s.tempo.speed)
	}
	for _, c := range s.running {
		a := &allowance{
			perByte:   s.inflow.weights[c.kind()] / max(s.inflow.size, 1),
			perSecond: max(speed, v.purgeSpeed),
			urgency:   min(max(v.urgency, v.behind[c.kind()]), maxUrgency),
		}
		switch {
		case c.from() == oldLevel:
			a.urgency = maxUrgency // The node is not ready until it has converted its store.
		case c.kind() == belowTop:
			// The cells of a level all fill at about the same time.
			a.perByte /= float64(countOf(s.running, func(other *chore) bool { return other.from() == c.from() }))
		case c.mergesRuns() && a.urgency == 0:
			a.yielded = a.perSecond - max(speed/lateFactor, v.purgeSpeed)
		}
		c.allowance.Store(a)
	}
}

// credit is one chore's balance, in bytes of work.
type credit struct {
	left float64
	// applied is what Store.applied was at earnedAt.
	applied  int64
	earnedAt time.Time
}

func (c *credit) earn(a *allowance, applied int64, late bool) {
	now, perSecond := time.Now(), a.perSecond
	if late {
		perSecond -= a.yielded
	}
	// A tape that is being frozen is not counted for a moment.
	applied = max(applied, c.applied)
	earned := max(a.perByte*float64(applied-c.applied), perSecond*now.Sub(c.earnedAt).Seconds())
	c.left, c.applied, c.earnedAt = c.left+earned*float64(1+a.urgency), applied, now
}

// rest follows a stint, and lasts until the stint is paid for. A chore that can't spend its credit hardly rests.
func (r *rewrite) rest() {
	mostSaved := r.store.tempo.mostSaved()
	for first := true; r.ctx.Err() == nil; first = false {
		a, late := r.allowance.Load(), r.store.givesWay()
		if r.credit.earn(a, r.store.applied(), late); a.urgency == maxUrgency || r.credit.left > mostSaved {
			r.credit.left = mostSaved
		}
		switch {
		case r.credit.left < 0, r.credit.left < mostSaved/2 && late:
			r.pace.rest(0)
			continue
		case first && r.credit.left > mostSaved/2:
			r.pace.rest(maxUrgency)
		case first:
			r.pace.rest(a.urgency)
		}
		return
	}
}

// restUnlessLate is for work that a checkpoint may be waiting for. It only yields once the next checkpoint is as large as that one.
func (s *Store) restUnlessLate() {
	s.mu.RLock()
	saving := s.frozen.size.Load()
	s.mu.RUnlock()
	if saving > 0 && s.Buffered() >= saving {
		runtime.Gosched()
	} else {
		time.Sleep(rest)
	}
}
