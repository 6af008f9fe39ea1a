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
	// lately counts cold periods in millionths, with less weight for older ones.
	lately atomic.Int64
}

func (c *coldSpells) noteLoad(began time.Time) { c.loading.Add(int64(time.Since(began))) }

// wasCold ends a period.
func (c *coldSpells) wasCold() bool {
	cold := time.Duration(c.loading.Swap(0)) >= coldPeriod
	if c.lately.Store(c.lately.Load() * (warmPeriods - 1) / warmPeriods); cold {
		c.lately.Add(1e6)
	}
	return cold
}

// share returns how many of the last warmPeriods or so were cold, from 0 to 1. The few seconds in which a new owner fills its cache count for little.
func (c *coldSpells) share() float64 { return float64(c.lately.Load()) / (1e6 * warmPeriods) }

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
