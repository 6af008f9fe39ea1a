// Package load plays Parcelwise's scanners and hub servers against a cluster,
// through the real library, and checks every answer. bench/benchmarks.md says
// what it sends, what it measures and what it checks.
//
// Arrivals (arrivals.go) fall due at random and go to a seat (seat.go), where a
// client sends them (calls.go). The ledger makes up each request and judges its
// answer, the link plays the network, and the meter keeps the waits. Some ids
// are retried later (retry.go), and the run ends by reading it all back (final.go).
// An aged run first fills the store (aged.go).
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// run is one process's part of a run.
type run struct {
	Config
	cluster  *control
	findings *ledger.Findings
	ledger   *ledger.Ledger
	meter    *meter.Meter
	trace    *trace.Writer
	crowds   []*crowd
	retries  *retries
	landings landings
	doubts   doubts
	turns    turns
	noted    notedReads
	routes   routes
	written  []writtenSample
	// These belong to an aged run. disk has the first and the last sample, or none.
	filledIn, settledIn time.Duration
	disk                []usage.DiskSample

	// zero is the end of the warm-up. Other times are offsets from it.
	zero time.Time
	// pacers counts the goroutines that still have arrivals to take up.
	pacers atomic.Int64
	// leaving counts the clients that churn has replaced, until they are closed.
	leaving sync.WaitGroup
}

// Run connects the clients, plays the load, waits for the last answers and
// reads the records back. An error means that there was no run to speak of, or
// that ctx ended. Wrong answers are in the result: see [Result.Err].
func Run(ctx context.Context, config Config) (result *Result, err error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	r := &run{turns: newTurns(), Config: config, findings: &ledger.Findings{}, meter: meter.New(config.Warmup)}
	if r.cluster, err = dialControl(ctx, config); err != nil {
		return nil, err
	}
	defer r.cluster.close()
	if err := r.prepare(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.trace.Close()) }()

	if err := r.fill(ctx); err != nil {
		return nil, err
	}
	result, err = r.play(ctx)
	if err != nil {
		return nil, err
	}
	r.readBack(ctx, result)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	sequels, failed := r.timeSequels(ctx)
	r.ledger.CheckPutOffs()
	result.Wrong = r.findings.Wrong()
	written := result.writtenBetween(r.written)
	err = result.finish()
	if result.Written = written; err == nil && r.Aged.Parcels > 0 {
		result.Aging = r.aging(result)
		result.Aging.Sequels = sequels
	}
	return result, errors.Join(err, failed)
}

func (r *run) prepare() (err error) {
	r.ledger = ledger.New(ledger.Config{
		Prefix: r.name(), Part: r.Part, Parts: r.Parts,
		LiveParcels: r.liveParcels(), EventSize: r.EventSize, Counters: r.Counters, Skew: r.Skew,
		HotCounters: r.Hot.Counters, Shards: r.cluster.shards, FollowUps: r.FollowUps, Stock: r.stock(), KeepParcels: r.KeepParcels,
	}, r.findings)
	r.retries = newRetries(r)
	r.crowds = r.newCrowds()
	if r.TraceDir != "" {
		header := trace.Header{Shards: r.cluster.shards, Window: r.cluster.window, ClockError: r.ClockError}
		r.trace, err = trace.Create(r.TraceDir, fmt.Sprintf("load-%s-%d", r.name(), r.Part+1), header)
	}
	return err
}

// play returns once every client is closed, with all but the final check in the result.
func (r *run) play(ctx context.Context) (*Result, error) {
	err := r.connect(ctx)
	if err == nil && r.Regions != nil {
		err = r.findOwners(ctx)
	}
	if err == nil && r.FollowUps {
		err = r.landings.start(ctx, r)
	}
	defer r.landings.stop()
	if err == nil {
		err = r.startExpiry(ctx)
	}
	if err == nil {
		err = r.agreeOnStart(ctx)
	}
	if err != nil {
		r.disconnect()
		return nil, err
	}
	result := &Result{Shape: r.Shape, Part: r.Part + 1, Shards: r.cluster.shards, Window: r.cluster.window, Zero: r.zero}

	running, endRun := context.WithCancel(ctx)
	defer endRun()
	measuring, endMeasuring := context.WithCancel(running)
	defer endMeasuring()
	pacing, endPacing := context.WithCancel(ctx)
	defer endPacing()

	var sides, pacers, retries sync.WaitGroup
	r.startArrivals(pacing, &pacers)
	sides.Go(func() { r.churn(measuring) })
	sides.Go(func() { r.reconnect(measuring) })
	sides.Go(func() { result.Generators, result.Nodes = r.sampleUsage(ctx, measuring) })
	sides.Go(func() { r.written = r.sampleWritten(measuring) })
	sides.Go(func() { r.sampleDisk(measuring) })
	retries.Go(func() { r.retries.run(running, measuring) })

	result.Seconds = r.watch(ctx)
	if result.Seconds < int(r.Duration.Seconds()) {
		endPacing()
	}
	endMeasuring()
	sides.Wait()
	r.drain(ctx)
	endRun()
	retries.Wait()
	r.disconnect()
	// A pacer that is still behind finds the seats closed, and so counts the rest as never answered.
	pacers.Wait()
	r.landings.stop()
	result.Counts, result.Retried = r.counts(), r.retries.answered()

	r.collect()
	result.Series = r.meter.Series()
	return result, errors.Join(r.sumUpRoutes(result), ctx.Err())
}

func (r *run) agreeOnStart(ctx context.Context) error {
	start := r.Start
	if start.IsZero() {
		if err := r.cluster.meet(ctx, "connected", connectTimeout); err != nil {
			return err
		}
		start = time.Now()
	} else if late := time.Since(start); late > 0 {
		return fmt.Errorf("the clients were connected %v after the time to start", late.Round(time.Millisecond))
	}
	// Counting from now puts the monotonic clock into zero.
	r.zero = time.Now().Add(time.Until(start) + r.Warmup)
	r.sleepUntil(ctx, -r.Warmup)
	if r.OnStart != nil {
		r.OnStart(r.zero)
	}
	return ctx.Err()
}

func (r *run) now() time.Duration { return time.Since(r.zero) }

// sleepUntil reports whether ctx is still alive.
func (r *run) sleepUntil(ctx context.Context, t time.Duration) bool {
	if wait := t - r.now(); wait > 0 {
		return sleep.For(ctx, wait) == nil
	}
	return ctx.Err() == nil
}

// Each use of randomness has a stream of its own.
const (
	streamArrivals = iota
	streamSeats
	streamChurn
	streamFinal
)

func (r *run) random(stream, index int) *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, (uint64(stream)<<56|uint64(r.Part)<<32|uint64(index))*0x9e3779b97f4a7c15))
}

func (r *run) say(format string, args ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, format+"\n", args...)
	}
}
