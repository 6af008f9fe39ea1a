package server

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// turnFrames is how many requests a stream may submit before the next has its turn.
	turnFrames = 64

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
	// refused counts by kind, if the turn is one that refuses.
	refusing bool
	refused  [kinds]int
}

// beginTurn begins an ordinary turn, or else one that refuses what an overdue stream has.
func (st *stream) beginTurn(now time.Time, refusing bool) turn {
	overloaded, frames := st.server.overloaded(), st.turnSize()
	if refusing {
		frames = overdueFrames
	}
	st.crude = false
	return turn{stream: st, now: now, left: frames, overloaded: overloaded, refusing: refusing, cached: cachedReplies{stream: st, lastOnly: overloaded}}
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
		switch {
		case t.cached.answer(message, t.now):
			st.excess++
			st.crude = t.overloaded
		case t.refusing && t.refuse(message):
			t.left--
		default:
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

// end is told whether more input may have come than was read.
func (t *turn) end(unread bool) {
	st := t.stream
	t.cached.flush()
	if t.refusing {
		st.server.metrics.refusedUnread(t.refused)
	}
	unread = unread || st.in.ready()
	if st.undrained.Store(unread); !unread {
		st.drains.Add(1)
		st.overdue.Store(false)
	}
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
func (st *stream) takeTurn(now time.Time, refusing bool) {
	t := st.beginTurn(now, refusing)
	t.take()
	t.end(st.in.wasFilled)
}
