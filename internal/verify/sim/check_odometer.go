package sim

import (
	"time"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// A shard's odometer and its two edges decide what is destroyed. So each entry's are held to true time.
// Over no span may the odometer gain on that. It must keep up during a spell: while the shard has one owner, and that is steady.
// Only the rests of check_rests.go are left out of a spell, and they do not end it.

// steadySpell is such a time.
type steadySpell struct {
	owner *process
	from  time.Duration
	// entries were first applied since. Those before horizon and keptFrom have been left behind by that edge.
	entries           []*loggedEntry
	horizon, keptFrom int
	// best is the one of them with the highest reading for its moment.
	best *loggedEntry
	// clock has the owner's time at each watch.
	clock []clockReading
	rests rests
}

// reading is an odometer's, which it did not have before a true time.
type reading struct {
	odometer uint64
	at       time.Duration
}

func (w *world) watchSpell(l *ledger) {
	m := w.owner(l.shard)
	if m == nil || m.process.steadyFrom == 0 {
		l.spell = steadySpell{}
	} else if m.process != l.spell.owner {
		l.spell = steadySpell{owner: m.process, from: w.now}
	}
	if l.spell.owner != nil {
		l.spell.clock = append(l.spell.clock, clockReading{m.process.clusterTime(), w.now})
	}
	w.watchClosure(l, m)
}

// mostCounted returns the most that an odometer may count in a span of true time.
func (w *world) mostCounted(span time.Duration) time.Duration {
	// A second's gain is not skipped yet.
	rate, slack := 1.001+w.shape.drift, time.Second+20*time.Millisecond
	if w.hasWrongClocks() {
		// An owner whose own clock is fast may catch up with the others' tallies.
		slack += 2 * w.shape.scale() * time.Second
	}
	if w.time.wild {
		// Nothing tells a leap of under a second from time that has passed.
		rate, slack = rate+0.1, slack+time.Duration(w.time.leaps)*time.Second
	}
	return scaled(rate, span) + slack
}

// leastCounted returns the least that it must count in so long a part of a spell.
func (w *world) leastCounted(span time.Duration) time.Duration {
	rate := 0.989 - w.shape.drift // The time may be steered back.
	if w.time.slewed {
		rate -= 1. / 12
	}
	// A gain may be skipped later, and a shard's time may have to wait for its owner's.
	return scaled(rate, span) - time.Second - w.shape.tolerance() - w.lead() - time.Duration(w.time.leaps)*watchPeriod
}

// checkTimes sees the times of an entry as it is first applied. It was made no earlier than made, which is 0 if nothing tells.
func (w *world) checkTimes(l *ledger, e *loggedEntry, made time.Duration) {
	was, is := l.last.times, e.times
	if is.Time < was.Time || is.Horizon < was.Horizon || is.KeptFrom < was.KeptFrom {
		w.violate(TrueRefusals, "the times of shard %d go back from %+v to %+v", l.shard, was, is)
	}
	if is.Odometer() < was.Odometer() || is.Skipped < was.Skipped {
		w.violate(OnTime, "the odometer of shard %d goes back from %+v to %+v", l.shard, was, is)
	}
	if is.Skipped > was.Skipped {
		w.logf("shard %d entry %d skips %v", l.shard, e.index, micros(is.Skipped-was.Skipped))
		w.reach(TimeSkipped)
	}
	if was.Time == 0 {
		l.firstApplied = w.now
	}
	if e.term != l.last.term {
		l.ownerChanged, l.spell = w.now, steadySpell{}
	}
	if trails := micros(is.Time - is.Horizon); trails > w.shape.window*6/5 {
		if w.reach(WindowStretched); !w.time.spoilt {
			w.violate(FullWindow, "on right clocks, the horizon of shard %d trails by %v", l.shard, trails)
		}
	}
	w.checkGain(l, e, made)
	if l.spell.owner != nil {
		w.checkPace(l, e, made)
	}
}

func (w *world) checkGain(l *ledger, e *loggedEntry, made time.Duration) {
	now, least := e.times.Odometer(), l.least
	counted := micros(now - least.odometer)
	if least.at != 0 && counted > w.mostCounted(w.now-least.at) {
		w.violate(OnTime, "the odometer of shard %d has counted %v in %v", l.shard, counted, w.now-least.at)
	}
	if made != 0 && (least.at == 0 || counted+w.mostCounted(0) < w.mostCounted(made-least.at)) {
		l.least = reading{now, made}
	}
}

func (w *world) checkPace(l *ledger, e *loggedEntry, made time.Duration) {
	s := &l.spell
	s.entries = append(s.entries, e)
	if s.best == nil {
		s.best = e
	}
	counted := micros(e.times.Odometer() - s.best.times.Odometer())
	if span := s.rests.leftOf(s.best.applied, made); span > 0 && counted < w.leastCounted(span) {
		w.violate(OnTime, "the odometer of shard %d has counted only %v in %v with a steady owner", l.shard, counted, span)
	}
	if counted+w.leastCounted(0) > w.leastCounted(s.rests.leftOf(s.best.applied, w.now)) {
		s.best = e
	}
	// An edge remembers one gap. So it may need its span to get to that, and once more for all others.
	pass := func(name string, next *int, edge uint64, span time.Duration, excused rests) {
		for ; w.leastCounted(excused.leftOf(s.entries[*next].applied, made)) > 2*(span*51/50+w.shape.grace()); *next++ {
			if old := s.entries[*next]; edge < old.times.Time {
				w.violate(FullWindow, "the %s of shard %d has not passed an entry of %v ago", name, l.shard, made-old.applied)
			}
		}
	}
	pass("horizon", &s.horizon, e.times.Horizon, w.shape.window, nil)
	_, kept := w.outcomesKept(0)
	pass("oldest outcome", &s.keptFrom, e.times.KeptFrom, kept, s.rests)
}

// madeAfter returns when the latest of an entry's writes was first sent, or 0 if it has none.
func (w *world) madeAfter(data []byte) (sent time.Duration) {
	var logged entry.Write
	for reader := entry.Read(data); reader.Next(&logged); {
		if wr := w.writes[writeID{client: string(logged.Client), seq: logged.Seq}]; wr != nil {
			sent = max(sent, wr.stamp.sent)
		}
	}
	return sent
}
