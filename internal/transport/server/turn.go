package server

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// turnFrames is how many requests a stream may submit before it looks at the
	// gate again. Under overload streams take turns, so each gets the same.
	turnFrames = 16
	// swampedTurns make one turn on a swamped node, as a turn has a cost of its own.
	swampedTurns = 4

	// The longer a crude client waits, the more copies lie between its writes, and the
	// longer it takes to get to them. So a swamped node hangs up once it has read
	// maxExcess more than fairCopies for each request without catching up. That
	// discards the rest unread, and the client sends each write once more.
	fairCopies = 16
	maxExcess  = 512
)

// turn is a stream's chance to submit some requests. Copies among them don't count.
type turn struct {
	stream *stream
	now    time.Time
	left   int
	bytes  int // handled so far
	echoes echoes
}

func (st *stream) beginTurn(now time.Time) turn {
	size, swamped := st.turnSize(), st.server.gate.swamped.Load()
	if swamped {
		size *= swampedTurns
	}
	st.crude = false
	return turn{stream: st, now: now, left: size, echoes: echoes{stream: st, lastOnly: swamped}}
}

// take handles the whole frames in the inbox, as far as the turn goes.
func (t *turn) take() {
	st := t.stream
	st.turns.Add(1)
	t.echoes.now = 0 // A request must not be judged by a time from before it was read.
	for t.left > 0 {
		message, size, err := api.CutFrame(st.in.pending)
		if err != nil {
			// The network may have done this to a sound request, so it is not INVALID.
			st.fail(droppedBadFrame, api.Refusal(api.Cause_NOT_SERVING, fmt.Sprintf("the stream ends here, because %v", err)))
			return
		}
		if size > len(st.in.pending) {
			return
		}
		if t.echoes.answer(message, t.now) {
			st.excess++
			st.crude = true
		} else {
			st.handle(message, t.now)
			st.excess = max(0, st.excess-fairCopies)
			t.left--
		}
		if st.chores >= turnChores && st.pass.account != nil {
			t.left = 0
		}
		st.in.handled(size)
		t.bytes += size
	}
}

func (t *turn) end() {
	st := t.stream
	t.echoes.flush()
	// A client that may have filled the kernel's buffer has more in its own. Small packets fill it early.
	behind := st.in.ready() || st.in.wasFilled || t.bytes > receiveBuffer/4
	st.behind.Store(behind)
	switch {
	case !st.server.gate.swamped.Load() || !behind:
		st.excess = 0
	case st.excess > maxExcess && !st.failed.Load():
		st.fail(droppedFlooding, overloaded("this connection is full of copies, and ends here"))
	}
}

// takeTurn is a turn with no reading in it.
func (st *stream) takeTurn(now time.Time) {
	t := st.beginTurn(now)
	t.take()
	t.end()
}
