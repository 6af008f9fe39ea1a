package server

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const watchInterval = 100 * time.Millisecond

// sighting is what watch last saw of a stream, and when it last saw all well.
type sighting struct {
	sent, turns               int64
	reading, writing, healthy time.Time
	noticeAt                  time.Time
}

// watch stands in for every timer that a stream would need. It runs every
// watchInterval. A client that vanishes while idle is left to TCP's keep-alive.
func (st *stream) watch(now time.Time) {
	st.copies.expire(now, st.server.backend.Now, st.held.Load() || st.behind.Load())
	st.watchToken(now)
	seen := &st.seen
	first := seen.healthy.IsZero()
	sent, turns := st.out.sent.Load(), st.turns.Load()
	if first || sent != seen.sent || st.out.unsent.Load() == 0 {
		seen.reading = now
	}
	if first || turns != seen.turns || st.in.counted.Load() == 0 || st.held.Load() || st.out.backedUp() {
		seen.writing = now
	}
	if first || !st.failed.Load() {
		seen.healthy = now
	}
	if first || !st.held.Load() {
		seen.noticeAt = now.Add(timeout.FirstNotice)
	}
	seen.sent, seen.turns = sent, turns

	switch {
	case now.Sub(seen.healthy) > timeout.LastWords:
		st.carrier.hangUp()
	case now.Sub(seen.reading) > timeout.SlowClient:
		st.server.metrics.dropped(droppedNotReading)
		st.carrier.hangUp()
	case now.Sub(seen.writing) > timeout.SlowClient:
		st.server.metrics.dropped(droppedUnfinished)
		st.carrier.hangUp()
	case now.After(seen.noticeAt):
		// The client's pings lie unread behind its requests, and resends would too.
		seen.noticeAt = now.Add(timeout.NextNotice)
		notice := st.server.stamp(api.Refusal(api.Cause_OVERLOADED, "requests are waiting their turn").Response())
		notice.RetryAfterMicros = uint32(timeout.NextNotice.Microseconds())
		st.send(notice)
		st.notices.Add(1)
	}
}
