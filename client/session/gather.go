package session

import "time"

// A node pays more for a packet than for the request in it. So while it is short
// of CPU, it asks for requests to be gathered and sent together. The library does
// that only where company is likely: on a busy connection, and while the
// application has fewer calls open than it lately had. One that waits for its
// answers before it sends more is therefore not held up.
const (
	// maxGather bounds what a node can ask for.
	maxGather = 25 * time.Millisecond
	// A connection is busy if it carries a request within this many waits, on average.
	busyGaps = 3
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
}

// reached notes the number of open calls, and reports whether it is the peak.
func (p *peak) reached(open int, now time.Duration) bool {
	if now-p.since > peakMemory {
		p.since, p.before, p.latest = now, p.latest, 0
	}
	p.latest = max(p.latest, open)
	return open >= max(p.latest, p.before)
}

// dispatch hands an attempt to its connection. Only a first attempt may wait there.
func (s *Session) dispatch(w *Call, link *Link) {
	if w.Attempts > 1 || w.Kind == Map {
		link.conn.Send(&w.Request, 0)
		return
	}
	wait := link.flow.wait(s.now)
	if !s.peak.reached(s.calls.inFlight(), s.now) {
		link.conn.Send(&w.Request, wait)
		s.links.gathering = s.links.gathering || wait > 0
		return
	}
	link.conn.Send(&w.Request, 0)
	if s.links.gathering {
		s.links.gathering = false
		for _, other := range s.links.open {
			other.conn.Flush()
		}
	}
}
