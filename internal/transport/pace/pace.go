// Package pace decides how long a node waits to gather work.
//
// Waiting makes writes cheaper: more of them share each round, sync, packet and
// log entry. It also makes them slower. So a node waits only as far as its
// processors are short, and not at all when it is nearly idle.
package pace

import (
	"context"
	"sync/atomic"
	"time"
)

// Pacing is how long to wait.
type Pacing struct {
	// Round is the least time from one round's start to the next.
	Round time.Duration
	// Linger is how long a busy shard's entry waits for more writes.
	Linger time.Duration
	// Gather is how long a busy client's request, and then its reply, wait in
	// all for others to share their packets.
	Gather time.Duration
}

var (
	relaxed = Pacing{Round: time.Millisecond}
	pressed = Pacing{Round: 2 * time.Millisecond, Linger: 6 * time.Millisecond, Gather: 6 * time.Millisecond}
	// Where packets and syncs cost more than the node's own work, lingering
	// saves nothing: only fewer rounds make fewer of those.
	pressedInKernel = Pacing{Round: 4 * time.Millisecond, Gather: 12 * time.Millisecond}
)

const (
	// Pressure goes from 0 to 1 as the processors' use goes from easy to tight.
	easy, tight = 0.75, 0.90
	// Packets come in bursts that a busy kernel queues, so it needs more slack.
	easyInKernel, tightInKernel = 0.25, 0.70
	// A machine counts as bound by its kernel as that takes from little to most of the busy time.
	little, most = 0.50, 0.65
	// idleCores is the use below which rounds are not paced at all.
	idleCores = 0.25
	// minCores is that on a busy machine.
	minCores = 0.12

	period = 100 * time.Millisecond
	// Pressure rises faster than it falls, as too little waiting builds queues.
	rise, fall = 0.5, 0.05
)

// Pacer follows the use of the processors. The zero Pacer does not wait until Run says so.
type Pacer struct {
	pacing   atomic.Pointer[Pacing]
	pressure float64
	// kernel is the kernel's recent part of the busy time.
	kernel float64
}

// Pacing returns the present pacing.
func (p *Pacer) Pacing() Pacing {
	if pacing := p.pacing.Load(); pacing != nil {
		return *pacing
	}
	return Pacing{}
}

// Run keeps the pacing up to date until ctx ends.
func (p *Pacer) Run(ctx context.Context) {
	meter := newMeter()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			p.observe(meter.read())
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pacer) observe(use use) {
	if use.kernel > 0 {
		p.kernel += fall * (use.kernel - p.kernel)
	}
	inKernel := position(p.kernel, little, most)
	target := position(use.share, between(easy, easyInKernel, inKernel), between(tight, tightInKernel, inKernel))
	if target > p.pressure {
		p.pressure += rise * (target - p.pressure)
	} else {
		p.pressure += fall * (target - p.pressure)
	}
	pacing := relaxed.toward(pressed.toward(pressedInKernel, inKernel), p.pressure)
	// On a busy machine a node may get little of the processors, however much it wants.
	if use.cores < between(idleCores, minCores, min(1, 4*p.pressure)) {
		pacing = Pacing{}
	}
	p.pacing.Store(&pacing)
}

func (p Pacing) toward(other Pacing, part float64) Pacing {
	return Pacing{
		Round:  between(p.Round, other.Round, part),
		Linger: between(p.Linger, other.Linger, part),
		Gather: between(p.Gather, other.Gather, part),
	}
}

// between returns the value that is a part of the way from low to high.
func between[T ~int64 | float64](low, high T, part float64) T {
	return low + T(part*float64(high-low))
}

// position undoes between, within 0 and 1.
func position(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }
