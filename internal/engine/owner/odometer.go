package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A record's time to live must not run while no client can reach the record, or before the write that set it has applied.
// The odometer counts from Owner.counted, so the owner leaves such time out by moving that on. See journal/time-that-counts.md.

const (
	// CommitGrace is how long a commit may take, and still count.
	CommitGrace = time.Second
	// settleTime lets the follow-ups that waited for a closed shard arrive before any of its records expires.
	settleTime = timeout.Longest
)

// standstill says when the odometer must not count. Its times are monotonic.
type standstill struct {
	// until is the end of the settleTime after the shard was last closed, and seen when leaveOutStandstill last ran.
	until, seen time.Duration
	// waiting has in order the entries that set a deadline, and that had yet to commit then.
	waiting []deadlineEntry
}

type deadlineEntry struct {
	number uint64
	count  int64
}

// countAt is the odometer's reading, less the time that a later entry may yet skip.
func countAt(t *entry.Times) int64 { return int64(t.Odometer()) - int64(t.Excess) }

func (s *standstill) noteDeadline(in *batch) {
	if n := len(s.waiting); n == 0 || s.waiting[n-1].number != in.number {
		s.waiting = append(s.waiting, deadlineEntry{in.number, countAt(&in.times)})
	}
}

// DeadlineWaits reports whether an entry that sets a deadline has yet to commit.
func (o *Owner) DeadlineWaits() bool {
	s := &o.standstill
	for len(s.waiting) > 0 && s.waiting[0].number <= o.pending.applied {
		s.waiting = s.waiting[1:]
	}
	return len(s.waiting) > 0
}

func (o *Owner) leaveOutStandstill() {
	s, now := &o.standstill, o.env.Now
	var stood int64
	if s.seen < s.until {
		stood = (min(now.Mono, s.until) - s.seen).Microseconds()
	}
	if o.DeadlineWaits() {
		// The odometer gets no further than CommitGrace beyond the oldest such entry.
		count := countAt(&o.pending.last.times) + int64(now.Since(o.counted))
		stood = max(stood, count-s.waiting[0].count-CommitGrace.Microseconds())
	}
	if s.seen = now.Mono; !o.Serves() {
		o.counted, s.until = max(o.counted, clock.Moment(now.Stopwatch)), now.Mono+settleTime
	} else if stood > 0 {
		o.counted += clock.Moment(min(uint64(stood), now.Since(o.counted)))
	}
}
