package session

import "time"

const (
	// regrowth is how long a window takes to open from nothing. Under a notice every second it stays between a quarter and a half.
	regrowth = 4 * time.Second
	// leastWindow leaves scanners alone. So few calls make no queue, and with fewer a client would only fall behind the others.
	leastWindow = 8
)

// window is how many calls may be in flight.
//
// What a node leaves unread waits in a socket, where a resend goes to the back, and every other client waits
// for its turn behind it. In the client's own queue it would cost nothing, and be in order. So a node's notice that
// requests wait their turn halves the window. It regrows with time and not with answers, as those may be slow for other reasons.
type window struct {
	most, cutTo int
	cutAt       time.Duration
}

func newWindow(most int) window { return window{most: most, cutTo: most, cutAt: -regrowth} }

func (w *window) size(now time.Duration) int {
	if w.cutTo >= w.most || now-w.cutAt >= regrowth {
		return w.most
	}
	return min(w.cutTo+int(float64(w.most)*float64(now-w.cutAt)/float64(regrowth)), w.most)
}

// withheld returns how many places the window has closed. Their calls may queue instead.
func (w *window) withheld(now time.Duration) int { return w.most - w.size(now) }

// shut is for an outage. When that ends, all clients would otherwise fill the nodes before those have owners to serve them.
func (w *window) shut(now time.Duration) { w.cutTo, w.cutAt = leastWindow, now }

// cut takes a notice. Each node sends one a second, and those of several count as one.
func (w *window) cut(now time.Duration) {
	if now-w.cutAt >= slowestProbe-cleanProbe {
		w.cutTo, w.cutAt = max(w.size(now)/2, leastWindow), now
	}
}
