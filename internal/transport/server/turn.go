package server

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// turnFrames is how many requests a stream may submit before the next has its turn.
	turnFrames = 64
	// maxHalvings leaves a turn long enough for all that a scanner can have sent.
	maxHalvings = 3

	// A crude client resends on a timer, so the longer its writes wait, the more copies it sends. An overloaded
	// node reads no more of those while it has calls to answer, and hangs up once it has read maxExcess more than
	// fairCopies for each request without catching up. That discards the rest, and the client sends each write once more.
	fairCopies = 16
	maxExcess  = 512
)

// turn is a stream's chance to submit some requests. Copies among them don't count.
type turn struct {
	stream     *stream
	now        time.Time
	left       int
	bytes      int // handled so far
	overloaded bool
	cached     cachedReplies
}

func (st *stream) beginTurn(now time.Time) turn {
	overloaded := st.server.overloaded()
	st.crude = false
	return turn{stream: st, now: now, left: st.shorten(st.turnSize()), overloaded: overloaded, cached: cachedReplies{stream: st, lastOnly: overloaded}}
}

// shorten halves a turn for each notice after the first. With hundreds of full streams on a slow node, each
// would otherwise hear no answer for so long that its client left, and sent all again on another connection.
//
// But the longer a lap takes, the fewer a request can afford. So each halving doubles what the stream
// is owed before it must go to the back again, and a poller lets it have that in turns between the others'.
func (st *stream) shorten(frames int) int {
	halvings := 0
	if st.notices.Load() > 0 {
		halvings = min(int(st.notices.Swap(0))-1, maxHalvings)
	}
	if st.owed <= 0 {
		st.owed = frames << halvings
	}
	frames = max(frames>>halvings, 1)
	st.owed -= frames
	return frames
}

// awaitsAnswers reports whether the stream is to be left unread until its open calls are answered.
func (st *stream) awaitsAnswers() bool { return st.crude && st.open.Load() > 0 }

// take handles the whole frames in the inbox, as far as the turn goes.
func (t *turn) take() {
	st := t.stream
	st.turns.Add(1)
	t.cached.now = 0 // A request must not be judged by a time from before it was read.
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
		if t.cached.answer(message, t.now) {
			st.excess++
			st.crude = t.overloaded
		} else {
			st.handle(message, t.now)
			st.excess = max(0, st.excess-fairCopies)
			t.left--
		}
		if st.out.backedUp() || st.chores >= turnChores && st.pass.account != nil {
			t.left = 0
		}
		st.in.handled(size)
		t.bytes += size
	}
}

func (t *turn) end() {
	st := t.stream
	t.cached.flush()
	// A client that may have filled the kernel's buffer has more in its own. Small packets fill it early.
	behind := st.in.ready() || st.in.wasFilled || t.bytes > receiveBuffer/4
	st.behind.Store(behind)
	switch {
	case !t.overloaded || !behind:
		st.excess = 0
	case st.excess > maxExcess && st.open.Load() == 0 && !st.failed.Load():
		st.fail(droppedFlooding, overloaded("this connection is full of copies, and ends here"))
	}
}

// takeTurn is a turn with no reading in it.
func (st *stream) takeTurn(now time.Time) {
	t := st.beginTurn(now)
	t.take()
	t.end()
}
