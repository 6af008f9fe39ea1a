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
)

// A Pace fits pages to a destination. One that commits whole pages would never get past a page that is too much for it.
// So pages start small and grow while they are quick. The smallest still has a whole entry of a log, so its time must give as well.
type Pace struct {
	mu   sync.Mutex
	size int
	time time.Duration
}

// Size returns the bytes that the next page should have.
func (p *Pace) Size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.size, firstSize)
}

// Time returns how long each step with the destination may take.
func (p *Pace) Time() time.Duration { return max(p.time, leastTime) }

// Note takes how a page has fared. It reports whether that ran out of time, and will now get more.
func (p *Pace) Note(page *api.ChangePage, took time.Duration, err error) (moreTime bool) {
	size := p.Size()
	switch {
	case err != nil:
		size = max(min(size/4, firstSize), leastSize)
		if moreTime = took >= p.Time() && p.Time() < mostTime; moreTime {
			p.time = min(2*p.Time(), mostTime)
		}
	case took < leastTime/3 && page.More:
		size = min(size+size/4, api.MaxChangesSize) // The steps are small, as three pages are asked for before the first is put.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size = size
	return moreTime
}
