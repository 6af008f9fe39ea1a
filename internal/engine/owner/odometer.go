package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

// A record's time to live must not run while no client can reach the record, or before the write that set it has applied.
// The odometer counts from Owner.counted, so the owner leaves such time out by moving that on. See journal/time-that-counts.md.

const (
	// stallGrace is how long a commit may take, and still count.
	stallGrace = time.Second
	// settleTime lets the follow-ups that waited for a closed shard arrive before any of its records expires.
	settleTime = timeout.Longest
)

// standstill says when the odometer must not count. Its times are monotonic.
type standstill struct {
	// until is the end of the settleTime after the shard was last closed, and seen when leaveOutStandstill last ran.
	until, seen time.Duration
	// progress is when an entry last applied, and deadlineEntry the number of the last that sets a deadline.
	progress      time.Duration
	deadlineEntry uint64
}

// DeadlineWaits reports whether an entry that sets a deadline has yet to commit, and gives its term.
func (o *Owner) DeadlineWaits() (term uint64, waits bool) {
	return o.applied.Term, o.standstill.deadlineEntry > o.pending.applied
}

func (o *Owner) leaveOutStandstill() {
	s, now := &o.standstill, o.env.Now
	var stood time.Duration
	switch {
	case !o.Serves():
		o.counted, s.until = max(o.counted, clock.Moment(now.Stopwatch)), now.Mono+settleTime
	case s.seen < s.until:
		stood = min(now.Mono, s.until) - s.seen
	case s.deadlineEntry > o.pending.applied:
		// A shard that commits steadily, however late, must still let its records expire. So only a pause between commits is left out.
		stood = now.Mono - max(s.seen, max(s.progress, o.pending.first.opened)+stallGrace)
	}
	if s.seen = now.Mono; stood > 0 {
		o.counted += clock.Moment(min(uint64(stood.Microseconds()), now.Since(o.counted)))
	}
}
