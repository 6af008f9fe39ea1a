// Package turn decides whose requests a node reads next, and how many. It does no I/O,
// so the client port and the simulator of load go by the same rules.
package turn

import (
	"slices"
	"time"
)

const (
	// Frames is how many requests a stream may submit before the next has its turn.
	Frames = 64
	// MaxHalvings leaves a turn long enough for all that a scanner can have sent.
	MaxHalvings = 3

	// A crude client resends on a timer, so the longer its writes wait, the more copies it sends. An overloaded
	// node reads no more of those while it has calls to answer, and hangs up once it has read MaxExcess more than
	// FairCopies for each request without catching up. That discards the rest, and the client sends each write once more.
	FairCopies = 16
	MaxExcess  = 512

	// PassTime bounds the reading in one pass, so that replies are sent however much there is to read.
	PassTime = 5 * time.Millisecond
	// WatchInterval is how often the streams that wait for a turn are looked at, to tell them so.
	WatchInterval = 100 * time.Millisecond
)

// Share is what one stream has had.
type Share struct {
	// Crude is set if its last turn met copies, on an overloaded node.
	Crude bool
	// owed is the requests that it may yet submit in this lap.
	owed int
	// excess is its copies beyond FairCopies, since it was last read to its end.
	excess int
}

// Begin returns the size of a turn: frames, halved for every two seconds that notices have had the stream wait. With hundreds of full
// streams on a slow node, each would otherwise hear no answer for so long that its client left, and sent all again on another connection.
//
// But the longer a lap takes, the fewer a request can afford. So each halving doubles what the stream
// is owed before it must go to the back again, and a Lap lets it have that in turns between the others'.
func (s *Share) Begin(frames int, waited time.Duration) int {
	halvings := min(int(waited/(2*time.Second)), MaxHalvings)
	if s.owed <= 0 {
		s.owed = frames << halvings
	}
	frames = max(frames>>halvings, 1)
	s.owed, s.Crude = s.owed-frames, false
	return frames
}

// Copy counts a copy of a request that the node has already. Copies are not part of a turn's size.
func (s *Share) Copy(overloaded bool) { s.excess, s.Crude = s.excess+1, overloaded }

// Request counts any other request.
func (s *Share) Request() { s.excess = max(0, s.excess-FairCopies) }

// End reports whether the stream floods the node. Pressed means that the node is overloaded, and the turn has left input.
func (s *Share) End(pressed bool, maxExcess int) (floods bool) {
	if !pressed {
		s.excess = 0
	}
	return s.excess > maxExcess
}

// Lap has the streams with input.
type Lap[S any] struct {
	// Queue is in the order of their turns. Owed need not wait for its next lap.
	Queue, Owed []S
	// lead is by how many requests the queue is ahead of those.
	lead int
}

// Len counts the streams.
func (l *Lap[S]) Len() int { return len(l.Queue) + len(l.Owed) }

// Pass gives each stream in the queue one turn, for as long as goOn holds, and returns how many at its front it did not get to.
// Streams that are owed more get half of the reading, so they neither wait for a lap nor hold one up for long.
//
// Give returns how many requests it has read, and must put a stream that has more back. It is also shown the queue's next stream, if there is one.
func (l *Lap[S]) Pass(frames int, goOn func() bool, give func(stream, next S) int) (left int) {
	done, queued := 0, len(l.Queue)
	for (done < queued || len(l.Owed) > 0) && goOn() {
		var next S
		if len(l.Owed) == 0 {
			l.lead = 0
		} else if l.lead > 0 || done == queued {
			stream := l.Owed[0]
			l.Owed[0], l.Owed = next, l.Owed[1:]
			l.lead = max(l.lead-give(stream, next), -frames)
			continue
		}
		if done+1 < queued {
			next = l.Queue[done+1]
		}
		l.lead += give(l.Queue[done], next)
		done++
	}
	l.Queue = slices.Delete(l.Queue, 0, done)
	return queued - done
}

// KeepOwed puts a stream that has had its turn among the owed, and reports so, if it has more input and is owed more.
func (l *Lap[S]) KeepOwed(stream S, share *Share, more bool) bool {
	// If most streams are owed more, the queue is the quicker way.
	if share.owed > 0 && more && !share.Crude && len(l.Owed) < len(l.Queue) {
		l.Owed = append(l.Owed, stream)
		return true
	}
	share.owed = 0
	return false
}
