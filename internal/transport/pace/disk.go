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
	// A node whose log takes so many bytes a second writes over 100 MB in all. Virtual disks allow
	// that in bursts, and their syncs show nothing until it is too late: journal/disk-bytes.md.
	heavyRate = 32 << 20
)

// Disk tells whether it is worth spending processor time to write less.
type Disk struct {
	// excusedAt is when the slow syncs so far will be no more than their part.
	excusedAt  time.Duration
	shortUntil atomic.Int64

	// The log ended at noted, at the time notedAt.
	noted      uint64
	notedAt    time.Duration
	heavyUntil atomic.Int64
}

// Wrote takes where the log ends. Only one goroutine may call it.
func (d *Disk) Wrote(now time.Duration, end uint64) {
	span := now - d.notedAt
	if span < time.Second {
		return
	}
	if d.notedAt != 0 && float64(end-d.noted) > heavyRate*span.Seconds() {
		d.heavyUntil.Store(int64(now + shortFor))
	}
	d.noted, d.notedAt = end, now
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

// Short may be called from any goroutine. Slow syncs alone don't count while processors are short too.
func (d *Disk) Short(now time.Duration, pacing Pacing) bool {
	return int64(now) < d.heavyUntil.Load() || int64(now) < d.shortUntil.Load() && pacing.Delay < slightDelay
}
