package server

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A request in a socket is under no time-out, and clients together can put any amount of work there.
// So a stream whose oldest request may have lain for timeout.Unread is read out of turn, and all that it has is refused.
// That takes a small part of the time that serving would. The stream keeps its place in the queue for an ordinary turn.

const (
	// backlogMarks is how many times in timeout.Unread the end of a stream's input is noted.
	backlogMarks = 5
	// readAhead is about the most that has left the kernel and is not yet handled: in TLS, and in the inbox.
	readAhead = 32 << 10
	// overdueFrames is how many requests a stream has refused before the next has its turn at that.
	overdueFrames = 8 * turnFrames
)

var waitedTooLong = keptAnswer{encoded: api.AppendMessage(nil, overloaded("the request has lain unread").Response())}

// backlog tells how long a stream's input has lain unread. The kernel says only how much there is.
type backlog struct {
	// marks are oldest first. Input beyond the last has come after markedAt.
	marks    []mark
	markedAt time.Time
	drains   int64
}

// mark says that what came after a time is handled once the stream has received so many bytes.
type mark struct {
	after time.Time
	end   int64
}

// watchBacklog is part of watch.
func (st *stream) watchBacklog(now time.Time) {
	b, drains, longest := &st.seen.backlog, st.drains.Load(), st.server.longestUnread
	// From a turn until the next pass, a stream with input is not held.
	if idle := !st.held.Load() && !st.undrained.Load(); idle || drains != b.drains || b.markedAt.IsZero() {
		*b = backlog{markedAt: now, drains: drains}
		st.overdue.Store(false)
		return
	}
	received := st.received.Load()
	b.marks = slices.DeleteFunc(b.marks, func(m mark) bool { return received >= m.end })
	if now.Sub(b.markedAt) >= longest/backlogMarks && len(b.marks) <= backlogMarks {
		b.marks, b.markedAt = append(b.marks, mark{after: b.markedAt, end: received + st.carrier.unreadBytes() + readAhead}), now
	}
	overdue := len(b.marks) > 0 && now.Sub(b.marks[0].after) >= longest
	if st.overdue.Store(overdue); overdue {
		st.carrier.hurry()
	}
}

// refuse reports whether it has refused a message. It leaves what makes no call, such as a ping, to be handled as ever.
func (t *turn) refuse(message []byte) bool {
	st, k := t.stream, kindWrite
	tag, _, isWrite := cutWrite(message)
	if !isWrite {
		request, err := api.DecodeRequest(message)
		if tag, k = request.Tag, kindOf(request); err != nil || k == kindOther {
			return false
		}
	}
	st.chores += 1 + len(message)/bytesPerChore
	t.refused[k]++
	t.cached.owe(tag, &waitedTooLong)
	return true
}
