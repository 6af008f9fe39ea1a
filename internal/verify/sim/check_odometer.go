package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A shard's odometer and its two edges decide what is destroyed. So each entry's are held to true time.
// Over no span may the odometer gain on that. It must keep up during a spell: while the shard has one owner, and that is steady,
// serves and commits. It must stand still while the shard is closed.

// steadySpell is such a time.
type steadySpell struct {
	owner *process
	from  time.Duration
	// entries were first applied since. Those before horizon and keptFrom have been left behind by that edge.
	entries           []*loggedEntry
	horizon, keptFrom int
	// best is the one of them with the highest reading for its moment.
	best *loggedEntry
}

// reading is an odometer's, which it did not have before a true time.
type reading struct {
	odometer uint64
	at       time.Duration
}

func (w *world) watchSpell(l *ledger) {
	var owner *process
	if m := w.owner(l.shard); m == nil {
		l.standing.closedAt = nil
	} else if !w.mayStand(l, m.process.core.Replica(l.shard)) && m.process.steadyFrom != 0 {
		owner = m.process
	}
	if owner == nil {
		l.spell = steadySpell{}
	} else if owner != l.spell.owner {
		l.spell = steadySpell{owner: owner, from: w.now}
	}
}

// standing is what a watch has seen of the reasons for which a shard's odometer stands still.
type standing struct {
	// closedAt was the last entry when the shard was first seen closed, and is nil if it is not. It has been open since opened.
	closedAt *loggedEntry
	opened   time.Duration
	// seenOpen is set while the last owner that a watch has found was serving.
	seenOpen bool
	// waiting has the entries with a deadline that have yet to commit, and the last watch before each came.
	waiting map[raftlog.EntryID]time.Duration
}

// mayStand reports whether a shard is closed, has only just opened, or has had a deadline waiting for a second.
func (w *world) mayStand(l *ledger, owner *shard.Replica) bool {
	s := &l.standing
	// A new generation starts closed, and its first owner may open between two watches.
	if l.generation > 0 && !s.seenOpen {
		s.opened = w.now
	}
	if s.seenOpen = !owner.Fenced(); s.seenOpen {
		s.closedAt = nil
	} else if s.opened = w.now + watchPeriod; s.closedAt == nil || s.closedAt.term != l.last.term {
		s.closedAt = l.last
	} else if counted := micros(l.last.times.Odometer() - s.closedAt.times.Odometer()); s.closedAt.times.Fence != 0 && counted > w.mostCounted(0) {
		w.violate(OnTime, "the odometer of shard %d has counted %v while the shard was closed", l.shard, counted)
	}
	waiting, waitsFrom := map[raftlog.EntryID]time.Duration{}, w.now
	note := func(id raftlog.EntryID) {
		waiting[id] = cmp.Or(s.waiting[id], w.now-watchPeriod)
		waitsFrom = min(waitsFrom, waiting[id])
	}
	for _, e := range owner.Log().Unapplied() {
		if hasDeadline(e) {
			note(e.EntryID)
		}
	}
	if len(waiting) == 0 && owner.DeadlineWaits() && w.owesDeadline(l) {
		note(raftlog.EntryID{}) // The owner keeps it out of the log until the links have room.
	}
	s.waiting = waiting
	return s.opened != 0 && w.now < s.opened+timeout.Longest || w.now-waitsFrom >= time.Second-2*watchPeriod
}

// owesDeadline reports whether some write or follow-up with a time to live for the shard has yet to end.
func (w *world) owesDeadline(l *ledger) bool {
	sets := func(key string, ops []*api.Op) bool {
		return slices.ContainsFunc(ops, func(op *api.Op) bool { return op.GetExpire() != nil }) && w.ledgerOf(key) == l
	}
	for _, wr := range w.writes {
		if !wr.followsUp && wr.recorded == nil && wr.final == nil && !wr.expired && sets(wr.request.Key, wr.request.Ops) {
			return true
		}
	}
	for _, f := range w.followUps {
		if f.number != 0 && f.done == nil && sets(f.then.Key, f.then.Ops) {
			return true
		}
	}
	return false
}

func hasDeadline(e raftlog.Entry) bool {
	if e.ChangesMembers() || len(e.Data) == 0 {
		return false
	}
	var logged entry.Write
	for reader := entry.Read(e.Data); reader.Next(&logged); {
		if record.Marked(logged.Head) {
			return true
		}
	}
	return false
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
	if span := made - s.best.applied; span > 0 && counted < w.leastCounted(span) {
		w.violate(OnTime, "the odometer of shard %d has counted only %v in %v with a steady owner", l.shard, counted, span)
	}
	if counted+w.leastCounted(0) > w.leastCounted(w.now-s.best.applied) {
		s.best = e
	}
	// An edge remembers one gap. So it may need its span to get to that, and once more for all others.
	pass := func(name string, next *int, edge uint64, span time.Duration) {
		for ; w.leastCounted(made-s.entries[*next].applied) > 2*(span*51/50+w.shape.grace()); *next++ {
			if old := s.entries[*next]; edge < old.times.Time {
				w.violate(FullWindow, "the %s of shard %d has not passed an entry of %v ago", name, l.shard, made-old.applied)
			}
		}
	}
	pass("horizon", &s.horizon, e.times.Horizon, w.shape.window)
	_, kept := w.outcomesKept(0)
	pass("oldest outcome", &s.keptFrom, e.times.KeptFrom, kept)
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
