package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The limits.
const (
	// Always.
	answerWithin  = 10 * time.Second
	mostAttempts  = 2
	normalWithin  = 3 * time.Second
	normalFactor  = 2
	normalAtLeast = 50 * time.Millisecond
	// waitingShare of a node's memory may go to work that waits.
	waitingShare = 10

	// Room is this much more capacity than load, and syncs of at most roomySync.
	roomFactor, roomySync = 1.25, 500 * time.Millisecond

	// With room.
	afterCrash   = 250 * time.Millisecond
	afterSilence = 1500 * time.Millisecond
	afterReturn  = 10 * time.Second
	evictWithin  = 5 * time.Second

	// Without room.
	leastGoodput            = 0.8
	goodputWindow           = 2 * time.Second
	idealFactor, idealSlack = 1.5, 3 * time.Second
)

// Limit names a limit.
type Limit string

// The limits of a run under load.
const (
	Answered   Limit = "answered in 10 s"
	Promised   Limit = "wait with room"
	Goodput    Limit = "goodput"
	NearIdeal  Limit = "wait beyond ideal"
	SameOwners Limit = "owners stay"
	Attempts   Limit = "attempts"
	Memory     Limit = "memory"
	Normal     Limit = "normal again"
	Evicted    Limit = "slow node gives up"
	EvictedP99 Limit = "p99 beside a slow node"
	NoFlapping Limit = "no flapping"
)

// Miss is a limit that a run did not keep.
type Miss struct {
	Limit Limit
	// By is the figure over its limit, or for goodput the limit over the figure.
	By     float64
	Detail string
}

// Figures are what a run under load measured. Waits are those of writes on clean links.
type Figures struct {
	// Capacity is the sound cluster's, in writes a second, and Left what the fault leaves of it, or 0 for all.
	Capacity, Left float64
	// Sync is that of a majority's slow disks, or 0.
	Sync time.Duration
	Room bool

	Writes, Handshakes int
	Attempts, Goodput  float64
	// LongestKept is the longest that a request lay at a running node, read or not.
	LongestKept, LongestRound time.Duration
	// LongestWait is from when a write was due, and AfterFault from when its promise began to run.
	LongestWait, LongestIdeal, AfterFault time.Duration
	CalmP99, EndP99                       time.Duration
	Memory                                int64
	// MostOwners is the most OwnerChanges of one shard. KeptShards is what a slow node still owned when its time was up.
	OwnerChanges, MostOwners, KeptShards int

	// BadAfterFault is AfterFault for the writes on bad links. No limit holds for them all: any run of losses has its chance.
	BadAfterFault time.Duration

	Misses []Miss
}

func (f Figures) String() string {
	return fmt.Sprintf("capacity %.0f, room %v, %d writes, longest wait %.2f s (ideal %.2f), goodput %.0f%%, %.2f attempts, %d handshakes, "+
		"%d owner changes, longest round %d ms, p99 %d ms before and %d after, %.2f s on bad links", f.Capacity, f.Room, f.Writes, f.LongestWait.Seconds(), f.LongestIdeal.Seconds(),
		100*f.Goodput, f.Attempts, f.Handshakes, f.OwnerChanges, f.LongestRound.Milliseconds(), f.CalmP99.Milliseconds(), f.EndP99.Milliseconds(), f.BadAfterFault.Seconds())
}

func (f *Figures) atMost(limit Limit, figure, most float64, format string, args ...any) {
	if figure > most {
		f.Misses = append(f.Misses, Miss{Limit: limit, By: figure / cmp.Or(most, 1), Detail: fmt.Sprintf(format, args...)})
	}
}

func (f *Figures) within(limit Limit, took, most time.Duration) {
	f.atMost(limit, took.Seconds(), most.Seconds(), "%.3f s, of %.3f", took.Seconds(), most.Seconds())
}

func (r *loadRun) judge() {
	s, f, t := &r.scenario, &r.figures, &r.times
	f.Room = roomFactor*s.load*f.Capacity <= cmp.Or(f.Left, f.Capacity) && f.Sync <= roomySync
	f.Writes, f.Attempts = len(r.waits), float64(r.attemptsMade)/float64(len(r.waits))
	f.CalmP99 = r.p99(t.calm, t.surge)
	f.EndP99 = r.p99(t.backlogEnd+normalWithin, never)
	for _, c := range r.conns {
		c.drop()
	}

	f.within(Answered, f.LongestKept, answerWithin)
	f.atMost(Attempts, f.Attempts, mostAttempts, "%.2f a write", f.Attempts)
	f.atMost(Memory, float64(f.Memory), float64(s.hardware.memory/waitingShare), "%d MiB wait", f.Memory>>20)
	f.within(Normal, f.EndP99, max(normalFactor*f.CalmP99, normalAtLeast))
	r.judgeWaits()
	var from time.Duration
	if f.Goodput, from = r.worstGoodput(); !f.Room {
		f.atMost(Goodput, leastGoodput, max(f.Goodput, 0.01), "%.0f%%, from %.2f", 100*f.Goodput, from.Seconds())
	}
	if s.trigger.loadAlone {
		f.atMost(SameOwners, float64(f.OwnerChanges), 0, "%d changes", f.OwnerChanges)
	}
	if s.trigger.outlier {
		// A shard may leave once, and come back once.
		f.atMost(NoFlapping, float64(f.MostOwners), 2, "a shard changed its owner %d times", f.MostOwners)
		f.atMost(Evicted, float64(f.KeptShards), 0, "it owns %d shards", f.KeptShards)
	}
	if s.trigger.outlier && f.Room {
		f.within(EvictedP99, r.p99(t.fault+evictWithin, t.undone), normalFactor*f.CalmP99)
	}
}

// judgeWaits holds each write to the trigger's promise if there is room, and otherwise to its own wait in the ideal queue.
func (r *loadRun) judgeWaits() {
	trigger, f, t := &r.scenario.trigger, &r.figures, &r.times
	from, until := t.fault, t.undone
	if trigger.outage {
		from, until = t.undone, never
	}
	var worst, allowed, due time.Duration
	furthest := -never
	for _, w := range r.waits {
		if !w.clean {
			if w.due < until {
				f.BadAfterFault = max(f.BadAfterFault, min(w.done, r.now)-max(w.due, from))
			}
			continue
		}
		done := min(w.done, r.now)
		took, ideal := done-w.due, max(w.ideal-w.due, 0)
		f.LongestWait, f.LongestIdeal = max(f.LongestWait, took), max(f.LongestIdeal, ideal)
		if w.due < until {
			f.AfterFault = max(f.AfterFault, done-max(w.due, from))
		}
		if trigger.outage && w.ideal <= t.fault && done > t.undone {
			// It was under way when the power went. Only a queue that takes no time at all gets it out before.
			ideal += t.undone - t.fault + r.costs[costStartUp]
		}
		promised := f.Room && trigger.promise != 0 && w.due < until
		limit := scale(ideal, idealFactor) + idealSlack
		if !promised && took-limit > worst-allowed {
			worst, allowed, due = took, limit, w.due
		}
		if promised {
			limit = max(from-w.due, 0) + trigger.promise
		}
		if took-limit > furthest {
			furthest, r.worst = took-limit, w
		}
	}
	f.atMost(NearIdeal, worst.Seconds(), allowed.Seconds(), "%.3f s, of %.3f, from %.2f", worst.Seconds(), allowed.Seconds(), due.Seconds())
	if f.Room && trigger.promise != 0 {
		f.within(Promised, f.AfterFault, trigger.promise)
	}
}

// p99 is that of the writes that were due in a span of time.
func (r *loadRun) p99(from, to time.Duration) time.Duration {
	took := []time.Duration{0}
	for _, w := range r.waits {
		if w.clean && w.due >= from && w.due < to {
			took = append(took, min(w.done, r.now)-w.due)
		}
	}
	slices.Sort(took)
	return took[(len(took)-1)*99/100]
}

// worstGoodput slides a window from the surge to the backlog's end, leaving out the grace for each fault.
// In each it compares the writes served with what capacity would have served of those that were waiting.
func (r *loadRun) worstGoodput() (worst float64, at time.Duration) {
	const step = 250 * time.Millisecond
	var due, done []time.Duration
	for _, w := range r.waits {
		if !w.clean {
			w.due = w.done // A backlog behind a bad link is not the cluster's to serve until it has got through.
		}
		due, done = append(due, w.due), append(done, w.done)
	}
	slices.Sort(due)
	slices.Sort(done)
	before := func(times []time.Duration, at time.Duration) float64 {
		count, _ := slices.BinarySearch(times, at)
		return float64(count)
	}
	// Answers come in bursts, one for each sync.
	window := max(goodputWindow, 4*r.figures.Sync)
	worst = 1
	for from := r.times.surge; from < r.times.backlogEnd; from += step {
		to := from + window
		capacity, service, judged := r.ideal.over(from, to)
		if could := min(capacity, before(due, to-service)-before(done, from)); judged && could > 0 {
			if share := (before(done, to) - before(done, from)) / could; share < worst {
				worst, at = share, from
			}
		}
	}
	return worst, at
}

// over returns how many writes the queue can serve in a span, and its longest service. A span with some grace in it is not judged.
func (q *idealQueue) over(from, to time.Duration) (writes float64, service time.Duration, judged bool) {
	for i, s := range q.spells {
		end := never
		if i+1 < len(q.spells) {
			end = q.spells[i+1].from
		}
		if s.grace > 0 && s.from < to && s.from+s.grace > from {
			return 0, 0, false
		}
		if overlap := min(end, to) - max(s.from, from); overlap > 0 {
			writes, service = writes+s.capacity*overlap.Seconds(), max(service, s.service)
		}
	}
	return writes, service, true
}
