package pace

import (
	"sync/atomic"
	"time"
)

const (
	// The disk is short once syncs that are slow have taken more than one part in slowParts of the time, and forgiven besides.
	slowSync, forgiven = 25 * time.Millisecond, 100 * time.Millisecond
	slowParts          = 50
	// shortFor is long, as only more slow syncs can show that it is still so.
	shortFor = time.Minute
	// A batching delay below slightDelay means that the processors have room.
	slightDelay = maxDelay / 8
)

// Disk tells whether it is worth spending processor time to write less.
type Disk struct {
	// excusedAt is when the slow syncs so far will be no more than their part.
	excusedAt  time.Duration
	shortUntil atomic.Int64
}

// Synced takes how long a sync of the log has just taken. Only one goroutine may call it.
// While processors are short, syncs are slow for that reason.
func (d *Disk) Synced(now, took time.Duration, pacing Pacing) {
	if took < slowSync || pacing.Delay >= slightDelay {
		return
	}
	d.excusedAt = min(max(d.excusedAt, now)+slowParts*took, now+slowParts*forgiven)
	if d.excusedAt == now+slowParts*forgiven {
		d.shortUntil.Store(int64(now + shortFor))
	}
}

// Short may be called from any goroutine. It is false while processors are short too.
func (d *Disk) Short(now time.Duration, pacing Pacing) bool {
	return int64(now) < d.shortUntil.Load() && pacing.Delay < slightDelay
}
