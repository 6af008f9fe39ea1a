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
}

var (
	relaxed = Pacing{Round: time.Millisecond}
	pressed = Pacing{Round: 2 * time.Millisecond, Linger: 20 * time.Millisecond}
)

const (
	// Pressure goes from 0 to 1 as the processors' use goes from easy to tight.
	easy, tight = 0.45, 0.80
	// idleCores is the use below which rounds are not paced at all.
	idleCores = 0.25

	period = 100 * time.Millisecond
	// Pressure rises faster than it falls, as too little waiting builds queues.
	rise, fall = 0.5, 0.05
)

// Pacer follows the use of the processors. The zero Pacer does not wait until Run says so.
type Pacer struct {
	pacing   atomic.Pointer[Pacing]
	pressure float64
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
	target := min(max((use.share-easy)/(tight-easy), 0), 1)
	if target > p.pressure {
		p.pressure += rise * (target - p.pressure)
	} else {
		p.pressure += fall * (target - p.pressure)
	}
	between := func(low, high time.Duration) time.Duration {
		return low + time.Duration(p.pressure*float64(high-low))
	}
	pacing := Pacing{Round: between(relaxed.Round, pressed.Round), Linger: between(relaxed.Linger, pressed.Linger)}
	if use.cores < idleCores {
		pacing = Pacing{}
	}
	p.pacing.Store(&pacing)
}
