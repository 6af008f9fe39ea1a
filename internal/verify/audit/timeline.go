package audit

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	tick micros = 100_000
	// Waits are counted in bins that are 9% wide, from 64 µs to about 4 minutes.
	binsPerDoubling = 8
	firstBin        = 64
	binCount        = 22 * binsPerDoubling
)

// Timeline holds the waits of clean-link writes, by the tenth of a second in
// which they were due.
type Timeline struct {
	ticks map[int64]*waits
}

// waits sums up some writes. One with no final answer is in no bin, which
// makes it infinitely slow.
type waits struct {
	bins         [binCount]uint32
	count        int64
	unanswered   int64
	attempts     int64
	mostAttempts int
	longest      micros
	slowest      *exchange
	overLimit    int64
	// answered counts the writes, on any link, whose final answer came in this tick.
	answered int64
}

func newTimeline() *Timeline { return &Timeline{ticks: map[int64]*waits{}} }

// Measure returns the timeline of just those exchanges in a trace that keep accepts.
func Measure(ctx context.Context, paths []string, keep func(*trace.Exchange) bool) (*Timeline, error) {
	source, err := openSource(paths)
	if err != nil {
		return nil, err
	}
	t := newTimeline()
	_, err = source.scan(ctx, 1, func(_ int, x *exchange, _ time.Duration) {
		if keep(x) {
			t.add(x)
		}
	})
	return t, err
}

func (t *Timeline) at(index int64) *waits {
	w := t.ticks[index]
	if w == nil {
		w = new(waits)
		t.ticks[index] = w
	}
	return w
}

func tickOf(t time.Time) int64 { return int64(at(t) / tick) }

func (t *Timeline) add(x *exchange) {
	if x.Kind != trace.Call || x.Request.GetWrite() == nil {
		return
	}
	outcome := outcomeOf(x)
	if settles(outcome) {
		t.at(tickOf(x.Received)).answered++
	}
	if x.BadLink {
		return
	}
	w, wait := t.at(tickOf(x.Due)), at(x.Received)-at(x.Due)
	w.count++
	w.attempts += int64(max(x.Attempts, 1))
	w.mostAttempts = max(w.mostAttempts, x.Attempts, 1)
	if wait >= w.longest {
		w.longest, w.slowest = wait, x
	}
	if wait > waitLimit {
		w.overLimit++
	}
	if !settles(outcome) && outcome != api.Outcome_INVALID {
		w.unanswered++
		return
	}
	bin := math.Ceil(binsPerDoubling * math.Log2(float64(max(wait, firstBin))/firstBin))
	w.bins[min(int(bin), binCount-1)]++
}

func (t *Timeline) merge(other *Timeline) {
	for index, w := range other.ticks {
		t.at(index).merge(w)
	}
}

func (w *waits) merge(other *waits) {
	for i, count := range other.bins {
		w.bins[i] += count
	}
	w.count += other.count
	w.unanswered += other.unanswered
	w.attempts += other.attempts
	w.overLimit += other.overLimit
	w.answered += other.answered
	w.mostAttempts = max(w.mostAttempts, other.mostAttempts)
	if other.longest > w.longest {
		w.longest, w.slowest = other.longest, other.slowest
	}
}

// Forever stands for the wait of a write that got no final answer.
const Forever = time.Duration(math.MaxInt64)

// quantile rounds up, to the top of a bin.
func (w *waits) quantile(q float64) time.Duration {
	wanted := int64(math.Ceil(q * float64(w.count)))
	for bin, count := range w.bins {
		wanted -= int64(count)
		if wanted <= 0 {
			return min(w.longest, micros(firstBin*math.Exp2(float64(bin)/binsPerDoubling))).duration()
		}
	}
	return Forever
}

func (t *Timeline) indexes() []int64 { return slices.Sorted(maps.Keys(t.ticks)) }
