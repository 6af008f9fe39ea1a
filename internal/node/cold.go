package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	// A period is cold if, on average, a read of the store was under way all through it.
	coldPeriod = 100 * time.Millisecond
	// A cold spell ends after so many periods that were not, as each change stops all goroutines for a moment.
	warmPeriods = 100
)

// coldSpells keeps the cores busy while calls often wait for the disk.
type coldSpells struct {
	// loading is how long the reads took that have ended in this period.
	loading atomic.Int64
}

func (c *coldSpells) noteLoad(began time.Time) { c.loading.Add(int64(time.Since(began))) }

func (c *coldSpells) wasCold() bool { return time.Duration(c.loading.Swap(0)) >= coldPeriod }

func (c *coldSpells) run(ctx context.Context) {
	for sleep.For(ctx, coldPeriod) == nil {
		if c.wasCold() {
			narrow := cores.Widen()
			c.awaitEnd(ctx)
			narrow()
		}
	}
}

func (c *coldSpells) awaitEnd(ctx context.Context) {
	for warm := 0; warm < warmPeriods && sleep.For(ctx, coldPeriod) == nil; {
		if warm++; c.wasCold() {
			warm = 0
		}
	}
}
