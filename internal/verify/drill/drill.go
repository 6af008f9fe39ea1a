// Package drill runs real nodes under the standard load and a seeded schedule
// of faults, and then audits what the clients saw. internal/verify/drill/README.md is its manual.
//
// It treats a node as a closed box. Faults (faults.go) come from outside the
// process, and all that it learns comes through the public API.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	replicas     = 3
	keepOutcomes = 24 * time.Hour
)

// drill is one run.
type drill struct {
	Config
	*fleet
	scenario scenario
	trace    *trace.Writer
	prober   *prober
	room     room
	// launched is when the nodes first started.
	launched time.Time
	// zero is when the load's warm-up ended.
	zero time.Time
	// strikes are the faults made so far.
	strikes []*strike
	// watched holds what a scenario without faults measured.
	watched []figure

	mu       sync.Mutex
	findings []string
}

// Run makes one drill and prints its report. It returns an error if a promise
// was broken, a node died or failed to recover, or a scenario missed its target.
// Otherwise it returns ErrInconclusive if there was no room: see room.go.
func Run(ctx context.Context, config Config) error {
	if err := config.check(); err != nil {
		return err
	}
	d := &drill{Config: config, launched: time.Now()}
	kinds, err := d.chooseFaults()
	if err != nil {
		return err
	}
	d.fleet = newFleet(&d.Config, kinds, d.find)
	result, err := d.perform(ctx, d.dropImpossible(kinds))
	if d.trace == nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	if err != nil {
		d.find("%v", err)
	}
	return d.judge(ctx, result)
}

func (d *drill) traceDir() string { return filepath.Join(d.Dir, "trace") }

// perform returns with the nodes stopped and the trace closed.
func (d *drill) perform(ctx context.Context, kinds []*kind) (result *load.Result, err error) {
	defer func() { err = errors.Join(err, d.fleet.close()) }()
	if err := d.fleet.start(ctx); err != nil {
		return nil, err
	}
	if d.scenario.prepare != nil {
		if err := d.scenario.prepare(&strike{drill: d, ctx: ctx}); err != nil {
			return nil, err
		}
	}
	if err := d.lookForRoom(ctx); err != nil {
		return nil, err
	}
	header := trace.Header{Shards: d.Shards, Window: d.Window, KeepOutcomes: keepOutcomes}
	if d.trace, err = trace.Create(d.traceDir(), "drill", header); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, d.trace.Close()) }()
	d.prober = newProber(d)

	config := d.loadConfig(kinds)
	started, stop := make(chan time.Time, 1), make(chan struct{})
	config.OnStart, config.Stop = func(zero time.Time) { started <- zero }, stop
	loading, loadEnded := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() {
		select {
		case d.zero = <-started:
		case <-loading.Done():
			return
		}
		probing, stopProbes := context.WithDeadline(loading, d.zero.Add(config.Duration))
		defer stopProbes()
		background.Go(func() { d.prober.run(probing) })
		d.schedule(ctx, kinds, d.zero.Add(config.Duration))
		close(stop)
	})
	result, err = load.Run(ctx, config)
	loadEnded()
	background.Wait()
	if err = errors.Join(err, d.prober.finish(ctx), d.readyAtRest(ctx), d.awaitCopies(ctx)); err == nil {
		err = d.prober.checkReplicas(ctx)
	}
	return result, errors.Join(err, d.checkForHoles())
}

func (d *drill) standardLoad(rate float64, duration time.Duration) load.Config {
	config := load.Standard(rate, duration)
	config.Seed, config.Addrs, config.TraceDir = d.Seed, d.addresses(), d.traceDir()
	config.Launched = d.launched
	config.TLS, config.Token = d.cluster.TLS(), d.token
	config.Members = d.addresses // The founders may all be gone by the final reads.
	config.Hubs = max(1, d.Clients*config.Hubs/(config.Hubs+config.Scanners))
	config.Scanners = d.Clients - config.Hubs
	config.Nodes, config.FollowUps, config.MaxStale = d.usageSources(), d.FollowUps, d.MaxStale
	if d.Regions != nil && d.Regions.Spread {
		config.Regions = d.clients
	}
	return config
}

func (d *drill) loadConfig(kinds []*kind) load.Config {
	config := d.standardLoad(d.Rate, d.Duration.Round(time.Second))
	if len(d.scenario.script) > 0 {
		config.Duration = scriptLimit(kinds)
	}
	if d.scenario.shape != nil {
		d.scenario.shape(&config)
	}
	return config
}

func (d *drill) say(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fmt.Fprintf(d.Out, format+"\n", args...)
}

// find notes a failure that is not in the trace.
func (d *drill) find(format string, args ...any) {
	finding := fmt.Sprintf(format, args...)
	headline, _, _ := strings.Cut(finding, "\n")
	d.say("FINDING: %s", headline)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.findings = append(d.findings, finding)
}

// judge audits the trace, and writes the report to the screen and the directory.
func (d *drill) judge(ctx context.Context, result *load.Result) error {
	d.say("Auditing.\n")
	leap := trace.Leap(d.launched)
	report, err := audit.Run(ctx, []string{d.traceDir()}, audit.Options{TempDir: d.Dir, Leap: leap})
	if err != nil {
		return err
	}
	var text strings.Builder
	out := io.MultiWriter(d.Out, &text)
	report.Verdicts[audit.BoundedWait].NotJudged = d.room.lacking
	fmt.Fprintln(out, d.room.story)
	if leap >= time.Second {
		fmt.Fprintf(out, "This machine's wall clock leapt by %s, so ids may expire that much sooner.\n", audit.Brief(leap))
	}
	report.Print(out)
	var failures []string
	if broken := report.Broken(); len(broken) > 0 {
		failures = append(failures, "broken promises: "+strings.Join(broken, ", "))
	}
	if result != nil {
		d.reviewLoad(out, result, report)
		if missed := d.printFigures(ctx, out, result, report); missed > 0 {
			failures = append(failures, fmt.Sprintf("targets missed or not measured: %d", missed))
		}
	}
	for _, skip := range d.skipped {
		fmt.Fprintln(out, skip)
	}
	for _, finding := range d.findings {
		fmt.Fprintf(out, "\nFINDING: %s\n", finding)
	}
	if len(d.findings) > 0 {
		failures = append(failures, fmt.Sprintf("findings: %d", len(d.findings)))
	}
	err = errors.Join(
		os.WriteFile(filepath.Join(d.Dir, "report.txt"), []byte(text.String()), 0o644),
		os.WriteFile(filepath.Join(d.Dir, "waits.svg"), report.Chart(), 0o644))
	if len(failures) > 0 {
		return errors.Join(errors.New(strings.Join(failures, "; ")), err)
	}
	if err == nil && d.room.lacking {
		return ErrInconclusive
	}
	return err
}

func (d *drill) reviewLoad(out io.Writer, result *load.Result, report *audit.Report) {
	if result.Counts.NotSent > 0 {
		fmt.Fprintf(out, "\n%d writes were never sent, because their clients' backlogs were full. They are in no figure above.\n", result.Counts.NotSent)
	}
	if err := result.Err(); err != nil {
		d.findings = append(d.findings, "the load's own check: "+err.Error())
	}
	// Otherwise a store that answered nothing would pass.
	if report.Verdicts[audit.Saved].Cases == 0 {
		d.findings = append(d.findings, "no write was acknowledged and read back")
	}
	if d.FollowUps && report.Verdicts[audit.FollowUpsOnce].Cases == 0 {
		d.findings = append(d.findings, "no follow-up was read back")
	}
	if d.FollowUps && report.Verdicts[audit.Edits].Cases == 0 {
		d.findings = append(d.findings, "no set, trim or delete was checked")
	}
}
