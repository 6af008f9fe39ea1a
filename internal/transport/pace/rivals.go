package pace

import (
	"context"
	"sync/atomic"
	"time"
)

// The kernel counts in hundredths of a second, so a shorter period would be mostly noise.
const rivalsPeriod = 500 * time.Millisecond

// Rivals follows how much of the processors goes to others than this process.
type Rivals struct{ taken atomic.Uint64 }

// Taken returns the percentage that other programs, the kernel and a virtual machine's host lately took.
// Programs that are nice don't count, as they give way. It is 0 if the kernel does not say.
func (r *Rivals) Taken() uint64 { return r.taken.Load() }

// Run keeps the figure up to date until ctx ends.
func (r *Rivals) Run(ctx context.Context) {
	ticker := time.NewTicker(rivalsPeriod)
	defer ticker.Stop()
	for machine, own := readMachine(), ownTime(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		machineWas, ownWas := machine, own
		machine, own = readMachine(), ownTime()
		r.taken.Store(taken(machineWas, machine, own-ownWas))
	}
}

func taken(was, is machineTimes, own time.Duration) (percent uint64) {
	busy, nice, idle := is.busy-was.busy, is.nice-was.nice, is.idle-was.idle
	others := busy - nice - own.Seconds()
	// The totals jump if the set of processors changes.
	if others <= 0 || idle < 0 {
		return 0
	}
	return uint64(100 * others / (busy + idle))
}
