package client

import "time"

// A node pays more for a packet than for the request in it. So while it is short
// of CPU, it asks for requests to be gathered and sent together. The library does
// that only where company is likely: on a busy connection, and while the
// application has fewer calls open than it lately had. One that waits for its
// answers before it sends more is therefore not held up.
const (
	// maxGather bounds what a node can ask for.
	maxGather = 25 * time.Millisecond
	// With enoughFrames or enoughBytes, a packet is cheap enough to go at once.
	enoughFrames = 8
	enoughBytes  = 8 << 10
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
func (c *Client) dispatch(w *call, link *link) {
	if w.attempts > 1 || w.kind == kindMap {
		link.offer(&w.request, 0)
		return
	}
	wait := link.flow.wait(c.now)
	if !c.peak.reached(c.inFlight(), c.now) {
		link.offer(&w.request, wait)
		c.links.gathering = c.links.gathering || wait > 0
		return
	}
	link.offer(&w.request, 0)
	if c.links.gathering {
		c.links.gathering = false
		for _, other := range c.links.open {
			other.release()
		}
	}
}

// gather reports whether the frame that was just added waits for more. It needs the link's lock.
func (l *link) gather(wait time.Duration) bool {
	if wait == 0 || l.mu.gathered+1 == enoughFrames || len(*l.mu.unsent) >= enoughBytes {
		return false
	}
	l.mu.gathered++
	switch {
	case l.mu.gathered > 1:
	case l.mu.timer == nil:
		l.mu.timer = time.AfterFunc(wait, l.flushGathered)
	default:
		l.mu.timer.Reset(wait)
	}
	return true
}

// stopGathering needs the link's lock.
func (l *link) stopGathering() {
	if l.mu.gathered > 0 {
		l.mu.gathered = 0
		l.mu.timer.Stop()
	}
}

// release sends what has gathered, without blocking.
func (l *link) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mu.gathered > 0 {
		l.startFlush()
	}
}

// flushGathered is release for the timer, which has a goroutine of its own already.
func (l *link) flushGathered() {
	l.mu.Lock()
	due := l.mu.gathered > 0
	if due {
		l.mu.gathered, l.mu.flushing = 0, true
		l.client.goroutines.Add(1)
		defer l.client.goroutines.Done()
	}
	l.mu.Unlock()
	if due {
		l.flush()
	}
}
