package session

import "time"

const (
	// leastOut is sent to a node however far behind it is. One is then being answered while the next is read.
	leastOut = 2
	// mostOut is a little under what a node lets one connection have open. It would refuse more, and they would be sent again.
	mostOut = 4000
	// promptly is how soon an answer must come to open a place. So the queue at a node grows no longer than
	// this, however many clients share it, unless their leastOut alone makes it so.
	promptly = 2 * time.Second
)

// throttle bounds the calls that are out on one link, once its node has said that requests lie unread.
//
// What a node leaves unread waits in a socket, where no time-out sees it, a resend goes to the back, and a call whose shard
// moves must be forwarded. In the client it costs nothing, and stays in order. So each notice halves what may be out.
// The bound is the link's own. Were it shared, the calls for the slowest node would take all of it, and the other nodes stand idle.
type throttle struct {
	// cutTo is 0 until the first notice.
	cutTo int
	cutAt time.Duration
	// earned counts the prompt answers since.
	earned int
	// late is set if the last answer was not prompt.
	late bool
	// held has the calls that wait for a place, oldest first.
	held callHeap
}

// size regrows with time, which evens out the clients' shares, but by no more than the node has shown that it can take.
func (t *throttle) size(most int, now time.Duration) (size int, bounded bool) {
	if t.cutTo == 0 || now >= t.cutAt+regrowth {
		return 0, false
	}
	return t.cutTo + min(t.earned, regrown(most, now-t.cutAt)), true
}

// cut takes a notice. A node sends one a second, and those that have lain in the socket count as one. A scanner is left alone, as by the window.
func (s *Session) cut(link *Link) {
	s.links.hastenOwners(s.now)
	t, out := &link.throttle, link.placesTaken()
	size, bounded := t.size(s.config.MaxInFlight, s.now)
	if s.config.MaxInFlight <= leastWindow || bounded && s.now-t.cutAt < slowestProbe-cleanProbe {
		return
	}
	if bounded {
		out = min(out, size)
	}
	t.cutTo, t.cutAt, t.earned = max(out/2, leastOut), s.now, 0
}

func (t *throttle) answered(took time.Duration) {
	if t.late = took >= promptly; !t.late {
		t.earned++
	}
}

// farBehind reports whether a link's queue is longer than throttles can keep it.
func (l *Link) farBehind(now time.Duration) bool {
	t := &l.throttle
	return t.cutTo != 0 && now < t.cutAt+2*stuckTime && (t.late || now-l.owedSince() > promptly)
}

func (l *Link) placesTaken() int { return l.out.size - l.placeless }

func (ls *links) placesTaken() (count int) {
	for _, link := range ls.open {
		count += link.placesTaken()
	}
	return count
}

// takesPlace leaves out what would keep others out for long, and the map, which all others may be waiting for.
func (w *Call) takesPlace() bool { return w.Kind != Map && !w.awaitsEvent() }

func (s *Session) throttled(link *Link) bool {
	size, bounded := link.throttle.size(s.config.MaxInFlight, s.now)
	return bounded && link.placesTaken() >= size || link.out.size >= mostOut
}

// release sends the held calls that now have places. Each picks its link anew, as its shard may have moved.
func (s *Session) release(link *Link) {
	t := &link.throttle
	for t.held.first() != nil && !s.throttled(link) {
		s.sendFrom(t.held.take())
	}
	if t.held.first() != nil {
		s.awaitRegrowth(t)
	}
}

// awaitRegrowth is for a throttle that holds calls. Without a cut, only answers make room.
func (s *Session) awaitRegrowth(t *throttle) {
	if _, bounded := t.size(s.config.MaxInFlight, s.now); bounded {
		s.wakeAt(t.cutAt + regrowth)
	}
}
