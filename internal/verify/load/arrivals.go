package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// pacerRate is the most arrivals a second that one goroutine takes up, unless one seat has more. It
// leaves a pacer mostly idle, so that it soon catches up after a delay.
const pacerRate = 25_000

// pacerNap is the shortest sleep of a busy pacer. Waking for each arrival costs
// more than sending it. The lateness counts toward the waits.
const pacerNap = 400 * time.Microsecond

// exactWithin is the longest sleep that a light load makes in the kernel. Go's timers are up to a millisecond late on an idle machine.
const exactWithin = 50 * time.Millisecond

// startArrivals starts the pacers. Poisson processes add up to a Poisson
// process, so they need not know of each other.
func (r *run) startArrivals(ctx context.Context, wg *sync.WaitGroup) {
	started := 0
	for _, c := range r.crowds {
		for _, seats := range c.sections() {
			random := r.random(streamArrivals, started)
			started++
			r.pacers.Add(1)
			wg.Go(func() {
				defer r.pacers.Add(-1)
				r.pace(ctx, seats, c.rate*float64(len(seats))/float64(len(c.seats)), random)
			})
		}
	}
}

// sections shares the seats out among pacers. Pacers that met at a few busy seats would mostly wait for their locks.
func (c *crowd) sections() (sections [][]*seat) {
	count := min(1+int(c.rate/pacerRate), len(c.seats))
	for i := range count {
		sections = append(sections, c.seats[len(c.seats)*i/count:len(c.seats)*(i+1)/count])
	}
	return sections
}

// pace never waits for an answer, and never skips an arrival because it is late.
func (r *run) pace(ctx context.Context, seats []*seat, rate float64, random *rand.Rand) {
	var nap time.Duration
	if rate*pacerNap.Seconds() > 2 {
		nap = pacerNap
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for due := -r.Warmup + gap(rate, random); due < r.Duration && ctx.Err() == nil; due += gap(rate, random) {
		// The rate climbs from nothing through the first half of the warm-up.
		if due < -r.Warmup/2 && random.Float64() > 2*float64(due+r.Warmup)/float64(r.Warmup) {
			continue
		}
		now := r.now()
		if r.Rate+r.Hot.Rate <= pacerRate && due-now < exactWithin {
			for ; now < due; now = r.now() {
				wait := unix.NsecToTimeval(int64(due - now))
				_, _ = unix.Select(0, nil, nil, nil, &wait) // If a signal cuts it short, the loop goes on.
			}
		} else if now < due {
			timer.Reset(max(due-now, nap))
			select {
			case <-timer.C:
				now = r.now()
			case <-ctx.Done():
				return
			}
		}
		r.meter.Record(meter.Lateness, due, now-due, false)
		s := seats[random.IntN(len(seats))]
		s.arrive(newArrival(due, random.Float64() < s.crowd.readShare))
	}
}

// gap returns the time to the next arrival of a Poisson process.
func gap(rate float64, random *rand.Rand) time.Duration {
	const longest = 1e9 // seconds, which a Duration can hold
	return time.Duration(min(random.ExpFloat64()/rate, longest) * float64(time.Second))
}

// churn replaces clients at random. While too many dials are open, it replaces none.
func (r *run) churn(ctx context.Context) {
	if r.Churn == 0 {
		return
	}
	var seats []*seat
	for s := range r.seats() {
		seats = append(seats, s)
	}
	var dials sync.WaitGroup
	defer dials.Wait()
	dialing, cancel := context.WithCancel(ctx)
	defer cancel()

	room := make(chan struct{}, parallelDials)
	random, rate := r.random(streamChurn, 0), r.Churn/float64(r.Parts)
	for due := gap(rate, random); len(seats) > 0 && due < r.Duration && r.sleepUntil(ctx, due); due += gap(rate, random) {
		s, seed := seats[random.IntN(len(seats))], random.Uint64()
		select {
		case room <- struct{}{}:
			dials.Go(func() {
				defer func() { <-room }()
				// A dial fails only while the cluster is out of reach, and the old client then stays.
				if m, err := s.dial(dialing, seed); err == nil {
					s.replace(m)
				}
			})
		default:
		}
	}
}

// reconnect breaks every scanner's connection at ReconnectAt.
func (r *run) reconnect(ctx context.Context) {
	if r.ReconnectAt == 0 || !r.sleepUntil(ctx, r.ReconnectAt) {
		return
	}
	began := time.Now()
	for s := range r.seats() {
		if !s.crowd.direct {
			s.mu.Lock()
			tap := s.member.tap
			s.mu.Unlock()
			tap.Break()
		}
	}
	// The parts act together, so one speaks for all.
	if r.Part == 0 {
		r.trace.Fault(trace.Fault{Kind: "reconnect", Detail: "every scanner's connection is broken", Start: began, End: time.Now()})
	}
}
