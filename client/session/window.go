package session

import "time"

const (
	// regrowth is how long a window or a throttle takes to open from nothing.
	regrowth = 4 * time.Second
	// leastWindow leaves scanners alone. So few calls make no queue, and with fewer a client would only fall behind the others.
	leastWindow = 8
)

// window is how many calls may be in flight. An outage shuts it: when that ends, all clients would otherwise fill the
// nodes before those have owners to serve them. It regrows with time and not with answers, as those may be slow for other reasons.
type window struct {
	most   int
	shutAt time.Duration
}

func newWindow(most int) window { return window{most: most, shutAt: -regrowth} }

func (w *window) size(now time.Duration) int {
	if now-w.shutAt >= regrowth {
		return w.most
	}
	return min(leastWindow+regrown(w.most, now-w.shutAt), w.most)
}

// regrown returns how many of most places have opened in a time.
func regrown(most int, passed time.Duration) int {
	return int(float64(most) * float64(passed) / float64(regrowth))
}

// withheld returns how many places the window has closed. Their calls may queue instead.
func (w *window) withheld(now time.Duration) int { return w.most - w.size(now) }

func (w *window) shut(now time.Duration) { w.shutAt = now }
