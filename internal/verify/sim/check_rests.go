package sim

import (
	"slices"
	"sort"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// An odometer must stand still while its shard is closed. It may do so for timeout.Longest afterwards, and from a second after
// a write with a time to live has reached the owner until that write ends. The owner is never asked whether one waits.

const commitGrace = time.Second

// A rest is a span of true time in which an odometer may stand.
type rest struct{ from, until time.Duration }

// rests are in order, and do not overlap.
type rests []rest

// with returns them and one more, which ends no earlier than the present. It leaves the list itself as it is.
func (rs rests) with(next rest) rests {
	if next.from >= next.until {
		return rs
	}
	for n := len(rs); n > 0 && rs[n-1].until >= next.from; n-- {
		next, rs = rest{min(next.from, rs[n-1].from), max(next.until, rs[n-1].until)}, rs[:n-1]
	}
	return append(slices.Clip(rs), next)
}

// leftOf returns how much of a span lies outside them.
func (rs rests) leftOf(from, until time.Duration) time.Duration {
	left := until - from
	for _, r := range rs {
		left -= max(min(r.until, until)-max(r.from, from), 0)
	}
	return left
}

// closure is what the watches have seen of a shard being closed.
type closure struct {
	// closedAt was the last entry when the shard was first seen closed, and is nil if it is not. It has been open since opened.
	closedAt *loggedEntry
	opened   time.Duration
	// seenOpen is set while the last owner that a watch has found was serving.
	seenOpen bool
}

func (w *world) watchClosure(l *ledger, owner *machine) {
	c := &l.closure
	if owner == nil {
		c.closedAt = nil
		return
	}
	// A new generation starts closed, and its first owner may open between two watches.
	if l.generation > 0 && !c.seenOpen {
		c.opened = w.now
	}
	if c.seenOpen = !owner.process.core.Replica(l.shard).Fenced(); c.seenOpen {
		c.closedAt = nil
	} else if c.opened = w.now + watchPeriod; c.closedAt == nil || c.closedAt.term != l.last.term {
		c.closedAt = l.last
	} else if counted := micros(l.last.times.Odometer() - c.closedAt.times.Odometer()); c.closedAt.times.Fence != 0 && counted > w.mostCounted(0) {
		w.violate(OnTime, "the odometer of shard %d has counted %v while the shard was closed", l.shard, counted)
	}
	if c.opened != 0 && w.now < c.opened+timeout.Longest {
		l.spell.rests = l.spell.rests.with(rest{w.now - watchPeriod, c.opened + timeout.Longest})
	}
}

// clockReading is an owner's cluster time at a true time.
type clockReading struct {
	cluster uint64
	at      time.Duration
}

// begunAfter returns a true time before which the spell's owner had not begun an entry, or 0.
func (s *steadySpell) begunAfter(e *loggedEntry) time.Duration {
	if i := sort.Search(len(s.clock), func(i int) bool { return s.clock[i].cluster >= e.times.Time }); i > 0 {
		return s.clock[i-1].at
	}
	return 0
}

func setsDeadline(ops []*api.Op) bool {
	return slices.ContainsFunc(ops, func(op *api.Op) bool { return op.GetExpire().GetTtlSeconds() != 0 })
}

// noteReached takes an attempt that is on its way to a machine.
func (w *world) noteReached(a *attempt, m *machine) {
	if wr := a.write; a.request.GetWrite() != nil && setsDeadline(wr.request.Ops) && wr.reached[m] == 0 {
		if wr.reached == nil {
			wr.reached = map[*machine]time.Duration{}
		}
		wr.reached[m] = w.now
	}
}

// noteRest takes an entry that has just set a deadline. Entries apply in order, so each one's rests are known when it is checked.
func (w *world) noteRest(l *ledger, e *loggedEntry, reached map[*machine]time.Duration) {
	l.hadDeadlines = true
	if s := &l.spell; s.owner != nil {
		s.rests = s.rests.with(rest{max(reached[s.owner.machine], s.begunAfter(e)) + commitGrace, w.now})
	}
}

// restsSoFar returns a spell's rests, with those of the writes and follow-ups that have yet to end. They come after the last entry.
func (w *world) restsSoFar(l *ledger) rests {
	s, first := &l.spell, w.now
	if s.owner == nil || !l.hadDeadlines {
		return nil
	}
	for _, wr := range w.writes {
		if at := wr.reached[s.owner.machine]; at != 0 && wr.recorded == nil && wr.final == nil && !wr.expired && w.ledgerOf(wr.request.Key) == l {
			first = min(first, at)
		}
	}
	for _, f := range w.followUps {
		pending := f.done == nil || slices.Contains(l.books.deferred, f)
		if pending && f.of.recorded != nil && f.number != 0 && setsDeadline(f.then.Ops) && w.ledgerOf(f.then.Key) == l {
			first = min(first, f.of.recorded.entry.applied)
		}
	}
	return s.rests.with(rest{max(first, s.begunAfter(l.last)) + commitGrace, w.now})
}
