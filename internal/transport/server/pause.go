package server

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A process that has not run for leastPause may have been given up by its clients.
	leastPause = 500 * time.Millisecond
	// afterPause is how long it then takes requests for ones that lay in its sockets.
	afterPause = time.Second
	// cancelTime is how long such a request waits for the hang-up or the cancel that may lie behind it.
	cancelTime = 250 * time.Millisecond
)

// pauses tells when the process has just woken. Its sockets are then full of requests whose clients have long
// sent them elsewhere. Their ids are the oldest, so they would go ahead of all others at the new owners.
type pauses struct {
	ranAt, wokeAt atomic.Pointer[time.Time]
}

// noteRunning is called far more often than leastPause.
func (p *pauses) noteRunning() {
	now := time.Now()
	if p.missed() {
		p.wokeAt.Store(&now)
	}
	p.ranAt.Store(&now)
}

func (p *pauses) missed() bool {
	ranAt := p.ranAt.Load()
	return ranAt != nil && time.Since(*ranAt) > leastPause
}

func (p *pauses) justWoke() bool {
	// All goroutines wake together, so this one may be ahead of noteRunning.
	if p.missed() {
		return true
	}
	wokeAt := p.wokeAt.Load()
	return wokeAt != nil && time.Since(*wokeAt) < afterPause
}

// abandoned reports whether a request over HTTP or gRPC, which has been read, lay through a pause, and its client has gone.
func (p *pauses) abandoned(request context.Context) bool {
	if !p.justWoke() {
		return false
	}
	select {
	case <-request.Done():
	case <-time.After(cancelTime):
	}
	return request.Err() != nil
}
