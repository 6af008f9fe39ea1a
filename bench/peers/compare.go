package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
	"github.com/parcelwise/waybill/bench/peers/report"
	"github.com/parcelwise/waybill/bench/peers/system"
)

// trialSlack bounds what a trial may spend on starting, draining and checking.
const trialSlack = 2 * time.Minute

// fillSlack is added for each old parcel.
const fillSlack = 100 * time.Microsecond

// comparison is a run, and the trials that it has made so far.
type comparison struct {
	*options
	bin, scratch string
	trials       []report.Trial
}

// measureAll gives each system an equal share of the time that is left.
func (c *comparison) measureAll(ctx context.Context) (err error) {
	end := time.Now().Add(c.budget)
	for i, s := range c.systems {
		if ctx.Err() != nil {
			break
		}
		if s.Install != nil {
			if err := s.Install(ctx); err != nil {
				say("skipping %s: %v", s.Name, err)
				continue
			}
		}
		say("\n%s %v", s.Name, s.Settings)
		share := time.Until(end) / time.Duration(len(c.systems)-i)
		if !c.measure(ctx, s, time.Now().Add(share)) {
			err = errors.Join(err, fmt.Errorf("a trial of %s broke down or gave a wrong answer", s.Name))
		}
	}
	return errors.Join(err, context.Cause(ctx))
}

// measure searches for a system's best rate. If a trial is left over, it goes
// to half of that rate, for the foot of the curve.
func (c *comparison) measure(ctx context.Context, s *system.System, end time.Time) (sound bool) {
	search, began, failures := newSearch(s.Rate), time.Now(), 0
	for made := 0; made < c.maxTrials && failures < 2 && ctx.Err() == nil; made++ {
		if made > 0 && time.Until(end) < time.Since(began)/time.Duration(made) {
			say("  out of time for %s", s.Name)
			break
		}
		rate, last := search.rate, search.done()
		if last {
			rate = math.Ceil(search.passed / 2)
		}
		verdict := c.try(ctx, s, rate)
		switch verdict {
		case report.Wrong:
			return false
		case report.Failed:
			failures++
		}
		if last {
			break
		}
		search.record(verdict == report.Passed)
	}
	if !search.done() {
		say("  the search for %s's best rate is unfinished", s.Name)
	}
	return failures == 0
}

func (c *comparison) try(ctx context.Context, s *system.System, rate float64) report.Verdict {
	began := time.Now()
	r, err := c.runTrial(ctx, s, rate)
	verdict := report.Slow
	switch {
	case errors.Is(err, load.ErrWrong):
		verdict = report.Wrong
	case err != nil:
		verdict = report.Failed
	case r.Applied > 0 && r.P99 <= report.Limit:
		verdict = report.Passed
	}
	say("  %.0f offered, %.0f applied, p99 %.1f ms (%.1f ms in the generator), took %.0f s: %s",
		rate, r.Applied, r.P99, r.Lateness, time.Since(began).Seconds(), verdict)
	if err != nil {
		say("  %v", err)
	}
	c.trials = append(c.trials, report.Trial{
		System: s.Name, Offered: rate, Applied: r.Applied, P50: r.P50, P99: r.P99, P999: r.P999,
		CPU: r.CPU, Memory: r.Memory, Verdict: verdict,
	})
	return verdict
}

func (c *comparison) runTrial(ctx context.Context, s *system.System, rate float64) (system.Result, error) {
	defer debug.FreeOSMemory()
	dir := filepath.Join(c.scratch, fmt.Sprint(s.Name, "-", len(c.trials)))
	if err := os.Mkdir(dir, 0o755); err != nil {
		return system.Result{}, err
	}
	defer os.RemoveAll(dir)
	var disks []string
	for _, parent := range c.disks {
		disk, remove, err := host.Scratch(parent)
		if err != nil {
			return system.Result{}, err
		}
		defer func() { _ = remove() }() // The janitor tries again.
		disks = append(disks, disk)
	}
	ctx, cancel := context.WithTimeout(ctx, c.warmup+c.duration+trialSlack+time.Duration(c.aged)*fillSlack)
	defer cancel()
	ctx, stop := host.LimitDisk(ctx, dir, c.diskGB*1e9)
	defer stop()

	result, err := s.Run(ctx, system.Trial{
		Config:   load.Config{Rate: rate, Warmup: c.warmup, Duration: c.duration, Seed: rand.Uint64(), Aged: c.aged},
		Settings: s.Settings, Bin: c.bin, Dir: dir, ServerCPUs: c.serverCPUs, LoadCPUs: c.loadCPUs,
		Disks: disks, Memory: c.memoryMiB << 20,
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}

func say(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
