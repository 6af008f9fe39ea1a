package sink

import (
	"cmp"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// leastTime outlasts the transaction of a consumer that hangs. Kafka's brokers allow a transaction 15 minutes by default.
	leastTime, mostTime = time.Minute, 14 * time.Minute
	// firstSize is about a thousand small changes.
	firstSize, leastSize = 64 << 10, 256
	// mostGrowth is how many times as large as one that was put a page may be.
	mostGrowth = 4
)

// A Pace fits pages to a destination. One that commits whole pages would never get past a page that is too much for it.
// So pages start small and grow while they leave time to spare. The smallest still has a whole entry of a log, so its time must give as well.
type Pace struct {
	mu   sync.Mutex
	size int
	time time.Duration
	// measured is set once a full page has been put, since the start or the last error.
	measured bool
}

// Size returns the bytes that the next page should have.
func (p *Pace) Size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.size, firstSize)
}

// Time returns how long each step with the destination may take.
func (p *Pace) Time() time.Duration { return max(p.time, leastTime) }

// Extend is for a step that has failed. It reports whether that ran out of time, and will now get more.
func (p *Pace) Extend(took time.Duration) (moreTime bool) {
	if moreTime = took >= p.Time() && p.Time() < mostTime; moreTime {
		p.time = min(2*p.Time(), mostTime)
	}
	return moreTime
}

// Note takes how a page has fared. It reports whether that ran out of time, and will now get more.
func (p *Pace) Note(page *api.ChangePage, took time.Duration, err error) (moreTime bool) {
	size := p.Size()
	switch {
	case err != nil:
		size, p.measured = max(min(size/4, firstSize), leastSize), false
		moreTime = p.Extend(took)
	case page.More:
		if !p.measured {
			// What a small page takes may be the cost of any page, as with a trigger for each statement. It must leave room to grow.
			p.time, p.measured = min(max(p.Time(), 4*took), mostTime), true
		}
		// Even if all the time goes on rows, a third is left. This goes by the page that was put, as others may have been asked for meanwhile.
		growth := min(p.Time().Seconds()*2/3/max(took, time.Millisecond).Seconds(), mostGrowth)
		size = max(size, min(int(growth*float64(page.SizeVT())), api.MaxChangesSize))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size = size
	return moreTime
}
