package session

import "time"

// A node pays more for a packet than for the request in it. So while it is short
// of CPU, it asks for requests to be gathered and sent together. The library does
// that only where company is likely: on a busy connection, and while the
// application has fewer calls open than it lately had. One that waits for its
// answers before it sends more is therefore not held up, unless it is by a long queue anyway.
const (
	// maxGather bounds what a node can ask for.
	maxGather = 25 * time.Millisecond
	// A connection is busy if it carries a request within this many waits, on average.
	busyGaps = 8
	// Answers queue if they are this many of the longest waits late.
	queuedWaits = 3
	// maxLaneGather bounds the wait of a write that follows a late one.
	maxLaneGather = 500 * time.Millisecond
	// peakMemory is how long a number of open calls is remembered, at least.
	peakMemory = 500 * time.Millisecond
)

// flow is what decides whether a connection gathers.
type flow struct {
	asked  time.Duration // by the node, in its latest response
	sentAt time.Duration
	gap    time.Duration // between requests, smoothed
}

// wait notes a request, and returns how long it is worth waiting for the next.
func (f *flow) wait(now time.Duration) time.Duration {
	f.gap += (min(now-f.sentAt, time.Second) - f.gap) / 16
	f.sentAt = now
	if f.gap > busyGaps*f.asked {
		return 0
	}
	return f.asked
}

// peak is the most calls that were lately open at once.
type peak struct {
	since          time.Duration
	latest, before int
	// risesUntil is when a peak that was passed counts again.
	risesUntil time.Duration
}

// reached notes the number of open calls, and reports whether no more are to be expected.
//
// An application that passes its peak while an answer is overdue does not wait for answers. All such do
// so whenever a node stalls. If they then sent each request alone, the nodes would
// have the most packets when they can least afford them.
func (p *peak) reached(open int, overdue bool, wait, now time.Duration) bool {
	if now-p.since > peakMemory {
		p.since, p.before, p.latest = now, p.latest, 0
	}
	most := max(p.latest, p.before, 1)
	if p.latest = max(p.latest, open); open > most && overdue {
		p.risesUntil = now + wait
	}
	return open >= most && now >= p.risesUntil
}

// queues reports whether answers take so much longer than they could that a wait adds little. A full
// window is then the nodes' doing, and fewer packets are the way to drain it.
func (p *pace) queues() bool { return p.mean-p.roundTrip > queuedWaits*maxGather }

// dispatch hands an attempt to its connection. Only a first attempt may wait there.
func (s *Session) dispatch(w *Call, link *Link) {
	if w.Attempts > 1 || w.Kind == Map {
		link.conn.Send(&w.Request, 0)
		return
	}
	wait := link.flow.wait(s.now)
	if late := s.laneWait(w, link); late > 0 {
		w.gathersUntil = s.now + late
		link.conn.Send(&w.Request, late)
		return
	}
	if s.expectsMore(wait) {
		link.conn.Send(&w.Request, wait)
		s.links.gathering = s.links.gathering || wait > 0
		return
	}
	link.conn.Send(&w.Request, 0)
	s.flushGathered()
}

// laneWait returns how long a write may wait because its lane is late at a node that is short of CPU. It can't apply before
// its predecessor, whose answer ends the wait. Each of many clients sends a hot shard too few writes for a short wait
// to find them company. This way their packets get fuller as the owner falls behind, and so it catches up.
func (s *Session) laneWait(w *Call, link *Link) time.Duration {
	if link.flow.asked == 0 || w.earlier == nil || w.earlier.link != link || w.lane.first.Attempts == 0 {
		return 0
	}
	late := s.now - w.lane.first.firstSentAt - s.pace.roundTrip
	if late <= queuedWaits*maxGather {
		return 0
	}
	return min(late, maxLaneGather)
}

// noteUnsent is for a new call that can't be sent yet. It may be the last all the same, and be waiting for one that gathers.
func (s *Session) noteUnsent() {
	if !s.expectsMore(0) {
		s.flushGathered()
	}
}

// expectsMore reports whether requests may wait so long for company.
func (s *Session) expectsMore(wait time.Duration) bool {
	open, oldest := s.calls.inFlight(), s.calls.lists[active].first
	overdue := wait > 0 && oldest != nil && oldest.Attempts > 0 && s.now-oldest.firstSentAt > wait
	return !s.peak.reached(open, overdue, wait, s.now) || open > leastWindow && s.pace.queues()
}

func (s *Session) flushGathered() {
	if s.links.gathering {
		s.links.gathering = false
		for _, link := range s.links.open {
			link.conn.Flush()
		}
	}
}
