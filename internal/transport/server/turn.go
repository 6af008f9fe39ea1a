package server

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

// streamTurn is a stream's chance to submit some requests. Copies among them don't count.
type streamTurn struct {
	stream     *stream
	now        time.Time
	left       int
	bytes      int // handled so far
	overloaded bool
	cached     cachedReplies
}

func (st *stream) beginTurn(now time.Time) streamTurn {
	overloaded := st.server.overloaded()
	var waited time.Duration
	if st.toldToWait.Load() > 0 {
		waited = time.Duration(st.toldToWait.Swap(0))
	}
	return streamTurn{stream: st, now: now, left: st.share.Begin(st.turnSize(), waited), overloaded: overloaded, cached: cachedReplies{stream: st, lastOnly: overloaded}}
}

// awaitsAnswers reports whether the stream is to be left unread until its open calls are answered.
func (st *stream) awaitsAnswers() bool { return st.share.Crude && st.open.Load() > 0 }

// take handles the whole frames in the inbox, as far as the turn goes.
func (t *streamTurn) take() {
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
			st.share.Copy(t.overloaded)
		} else {
			st.handle(message, t.now)
			st.share.Request()
			t.left--
		}
		if st.out.backedUp() || st.chores >= turnChores && st.pass.account != nil {
			t.left = 0
		}
		st.in.handled(size)
		t.bytes += size
	}
}

func (t *streamTurn) end() {
	st := t.stream
	t.cached.flush()
	// A client that may have filled the kernel's buffer has more in its own. Small packets fill it early.
	behind := st.in.ready() || st.in.wasFilled || t.bytes > receiveBuffer/4
	st.behind.Store(behind)
	if st.share.End(t.overloaded && behind, turn.MaxExcess) && st.open.Load() == 0 && !st.failed.Load() {
		st.fail(droppedFlooding, overloaded("this connection is full of copies, and ends here"))
	}
}

// takeTurn is a turn with no reading in it.
func (st *stream) takeTurn(now time.Time) {
	t := st.beginTurn(now)
	t.take()
	t.end()
}
