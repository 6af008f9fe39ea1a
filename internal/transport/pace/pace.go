// Package pace decides how long a node waits to gather work, and how much time background work gets.
//
// Waiting makes writes cheaper: more of them share each round, sync, packet and
// log entry. It also makes them slower. So there is one batching delay, which is
// zero until the processors run short.
package pace

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cores"
)

const (
	// The delay goes from 0 to maxDelay as the processors' use goes from easy to tight.
	// A hub server sends a node a request every 10 ms or so, and a shorter wait finds little company.
	maxDelay    = 27 * time.Millisecond
	easy, tight = 0.70, 0.92
	// MinRound is the least time between the starts of a busy node's rounds.
	MinRound = time.Millisecond
	// A node begins to wait only if it uses busyCores itself, and stops below idleCores. Waiting may save most of that.
	idleCores, busyCores = 0.08, 0.2

	period = 100 * time.Millisecond
	// The delay rises faster than it falls, as too little waiting builds queues.
	rise, fall = 0.5, 0.05
	// smoothing lets a checkpoint or a collection pass.
	smoothing = 0.2
)

// Pacing is how long to wait.
type Pacing struct {
	// Delay is how long a busy client's write may wait for others to share its packets and its log entry, in all.
	Delay time.Duration
	// Round is the least time from one round's start to the next. A write waits for about three of those.
	Round time.Duration
}

// Pacer follows the use of the processors. The zero Pacer does not wait until Run says so.
type Pacer struct {
	// Fixed, if above 0, is the delay whatever the load. It must be set before Run.
	Fixed time.Duration

	// Cold, if set, returns the share of the recent past in which calls have waited for reads of the disk. It must be set before Run.
	Cold func() float64

	pacing atomic.Pointer[Pacing]
	// pressure goes from 0 to 1.
	pressure float64
	thrift   thrift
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
	if p.Fixed > 0 {
		p.pacing.Store(&Pacing{Delay: p.Fixed, Round: pacingFor(cores.Count(), min(float64(p.Fixed)/float64(maxDelay), 1)).Round})
		return
	}
	target := min(max((use.share-easy)/(tight-easy), 0), 1)
	if p.thrift.trying() {
		target = 0 // Any shortage may be the try's own doing, and ends it.
	}
	if target > p.pressure {
		p.pressure += rise * (target - p.pressure)
	} else {
		p.pressure += fall * (target - p.pressure)
	}
	p.thrift.observe(use.share)
	var pacing Pacing
	if p.thrift.on && (use.cores >= busyCores || use.cores >= idleCores && p.Pacing().Round > 0) {
		pacing = pacingFor(cores.Count(), p.pressure)
	}
	if p.Cold != nil {
		// A slow read and the rounds around it take about half of maxDelay.
		pacing.Delay = time.Duration(float64(pacing.Delay) * (1 - p.Cold()/2))
	}
	p.pacing.Store(&pacing)
}

func pacingFor(cores int, pressure float64) Pacing {
	// Rounds follow only a little, as a write waits for three of them. When time runs out, they grow by themselves.
	shortest := shortestRound(cores)
	most := Pacing{Delay: maxDelay, Round: shortest * 3 / 2}
	if cores == 1 {
		most = mostOnOneCore
	}
	return Pacing{
		Delay: time.Duration(pressure * float64(most.Delay)),
		Round: shortest + time.Duration(pressure*float64(most.Round-shortest)),
	}
}

// One core gets too few requests from any client, or for any shard, for the delay to find them company.
// So it spends most of that time on fewer rounds instead: journal/many-nodes.md.
var mostOnOneCore = Pacing{Delay: 6 * time.Millisecond, Round: 4500 * time.Microsecond}

// shortestRound spaces a small machine's rounds out. Each costs a sync and a packet to every
// peer, however little is in it, and a thousand a second take a third of a core.
func shortestRound(cores int) time.Duration {
	return max(4*MinRound/time.Duration(max(cores, 2)), MinRound)
}
