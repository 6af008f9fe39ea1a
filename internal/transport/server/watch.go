package server

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

const (
	// leastProgress is how many bytes a client must move in each timeout.SlowClient, while it has
	// a request unfinished or answers unread. The worst radio link carries more.
	leastProgress = 8 << 10
	// leastGrowth of an unfinished frame is worth a notice. It is more than a client's pings add to a frame whose length was damaged.
	leastGrowth = 512
)

// sighting is what watch last saw of a stream, and when it last saw all well.
type sighting struct {
	sent, turns       int64
	reading, writing  progress
	healthy, noticeAt time.Time
	// received is the stream's count when it last had a whole frame, or was told that one is arriving.
	received int64
	// held is set if it waited for a turn.
	held bool
}

// progress is when a count of bytes last grew by leastProgress, or had no need to.
type progress struct {
	at    time.Time
	bytes int64
}

func (p *progress) note(now time.Time, bytes int64, excused bool) {
	if excused || bytes >= p.bytes+leastProgress {
		*p = progress{now, bytes}
	}
}

// watchStreams looks at each stream, and learns from that how long a lap of those that wait takes.
func (s *Server) watchStreams(now time.Time, forecast *turn.Forecast) {
	lineage, waiting, turns := s.lineage(), 0, 0
	var tokens token.Moment
	if s.tokens != nil {
		tokens = s.tokens.At(now)
	}
	s.eachStream(func(st *stream) {
		st.watchLapse(&tokens)
		if st.seen.held && st.seen.turns != st.turns.Load() {
			turns++
		}
		if st.watch(now); st.seen.held {
			waiting++
		}
		st.watchLineage(lineage)
	})
	s.turnWait.Store(int64(forecast.Look(waiting, turns)))
}

// watch stands in for every timer that a stream would need. It runs every
// turn.WatchInterval. A client that vanishes while idle is left to TCP's keep-alive.
func (st *stream) watch(now time.Time) {
	st.copies.expire(now, st.server.backend.Now, st.held.Load() || st.behind.Load())
	seen := &st.seen
	first := seen.healthy.IsZero()
	sent, turns, received := st.out.sent.Load(), st.turns.Load(), st.received.Load()
	if first || sent != seen.sent || st.out.unsent.Load() == 0 {
		seen.reading.at = now
	} else {
		// On a slow link the kernel takes nothing more for a long time, while it sends what it has.
		seen.reading.note(now, st.carrier.delivered(), false)
	}
	seen.writing.note(now, received, first || turns != seen.turns || st.in.counted.Load() == 0 || st.held.Load() || st.out.backedUp())
	if first || turns != seen.turns {
		seen.received = received
	}
	if first || !st.failed.Load() {
		seen.healthy = now
	}
	if seen.held = st.held.Load(); first || !seen.held {
		seen.noticeAt = now.Add(timeout.FirstNotice)
	}
	seen.sent, seen.turns = sent, turns

	switch {
	case now.Sub(seen.healthy) > timeout.LastWords:
		st.carrier.hangUp()
	case now.Sub(seen.reading.at) > timeout.SlowClient:
		st.server.metrics.dropped(droppedNotReading)
		st.carrier.hangUp()
	case now.Sub(seen.writing.at) > timeout.SlowClient:
		st.server.metrics.dropped(droppedUnfinished)
		st.carrier.hangUp()
	case now.After(seen.noticeAt):
		// The client's pings lie unread behind its requests, and resends would too.
		next := timeout.AfterNotice(time.Duration(st.toldToWait.Load()), time.Duration(st.server.turnWait.Load()))
		st.toldToWait.Add(int64(next))
		seen.noticeAt = now.Add(next)
		notice := st.server.stamp(api.Refusal(api.Cause_OVERLOADED, "requests are waiting their turn").Response())
		notice.RetryAfterMicros = uint32(next.Microseconds())
		st.send(notice)
	case received >= seen.received+leastGrowth:
		// The client's pings lie behind a large request, and it would take the node for dead.
		seen.received = received
		st.send(st.server.stamp(&api.Response{RetryAfterMicros: uint32(timeout.NextNotice.Microseconds())}))
	}
}

// watchLineage tells a stream of a recovery, so that no answer need repeat the lineage.
func (st *stream) watchLineage(lineage string) {
	if lineage == "" {
		return
	}
	if lineage != st.pass.lineage {
		st.send(st.server.stamp(&api.Response{Lineage: lineage}))
	}
	st.pass.lineage = lineage // The next comparison then reads one string, and not each stream's own.
}
