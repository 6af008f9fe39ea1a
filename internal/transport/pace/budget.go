package pace

import (
	"context"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

// Background work may take these shares of the processors. The second is
// guaranteed, so that a lasting overload leaves no shard a replica short.
const calmShare, overloadedShare = 0.5, 0.1

// A shorter rest than minRest is not worth a timer, and is owed until later. maxRest
// keeps work that was only held up by a stalled disk from stopping all the rest.
const minRest, maxRest = time.Millisecond, time.Second

// Budget is the one allowance for all the work that no client waits for: snapshots and the search for damage.
type Budget struct {
	// Overloaded reports whether clients' calls are queueing.
	Overloaded func() bool

	mu sync.Mutex
	// spentUntil is when the work so far will have been paid for.
	spentUntil time.Time
}

// Spend notes that a piece of work has just kept a processor busy, and waits until the next may begin.
func (b *Budget) Spend(ctx context.Context, busy time.Duration) error {
	share := calmShare
	if b.Overloaded() {
		share = overloadedShare
	}
	if rest := b.charge(time.Now(), busy, share*float64(cores.Count())); rest >= minRest {
		return sleep.For(ctx, rest)
	}
	return ctx.Err()
}

// charge returns the rest that keeps all background work to so many cores.
func (b *Budget) charge(now time.Time, busy time.Duration, cores float64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := max(b.spentUntil.Sub(now), -busy) + time.Duration(float64(busy)/cores)
	rest := min(owed, maxRest)
	b.spentUntil = now.Add(rest)
	return max(rest, 0)
}
