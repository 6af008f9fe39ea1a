// Peers measures Waybill and its peers on the same cores. bench/compare builds
// it, with the servers beside it, and runs it. bench/README.md says what it does.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/report"
)

func main() {
	o, err := parseOptions(os.Args[1:])
	if errors.Is(err, pflag.ErrHelp) {
		return
	}
	if err == nil {
		err = os.MkdirAll(o.out, 0o755)
	}
	if err != nil {
		say("compare: %v", err)
		os.Exit(2)
	}
	trials, err := gather(o)
	if len(trials) > 0 {
		err = errors.Join(err, save(o.out, trials))
	}
	// Errors come first, so that the table and the JSON are always the end of the output.
	if err != nil {
		say("compare: %v", err)
	}
	fmt.Print("\n", report.Table(trials))
	if o.json {
		fmt.Println(report.JSON(trials, systemNames()))
	}
	if err != nil {
		os.Exit(1)
	}
}

// gather returns the trials that were made, even beside an error.
func gather(o *options) ([]report.Trial, error) {
	if o.redraw != "" {
		text, err := os.ReadFile(o.redraw)
		trials := report.Parse(string(text))
		if err == nil && len(trials) == 0 {
			err = fmt.Errorf("%s has no table of trials", o.redraw)
		}
		return trials, err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := host.Pin(o.loadCPUs); err != nil {
		return nil, err
	}
	scratch, remove, err := host.Scratch(o.dir)
	if err != nil {
		return nil, err
	}
	// The generator's collections would count against the peers.
	debug.SetGCPercent(400)
	say("storage on CPUs %s, load on %s; trials of %v after a warm-up of %v", o.serverCPUs, o.loadCPUs, o.duration, o.warmup)
	c := &comparison{options: o, bin: filepath.Dir(self), scratch: scratch}
	err = c.measureAll(ctx)
	return c.trials, errors.Join(err, remove())
}

func save(dir string, trials []report.Trial) error {
	say("\nsaving trials.txt and latency.svg in %s", dir)
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "trials.txt"), []byte(report.Table(trials)), 0o644),
		report.Plot(trials, systemNames(), filepath.Join(dir, "latency.svg")))
}
