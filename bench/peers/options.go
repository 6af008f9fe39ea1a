package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/system"
)

type options struct {
	systems                  []*system.System
	warmup, duration, budget time.Duration
	maxTrials                int
	serverCPUs, loadCPUs     string
	cores                    int
	dir, out, redraw         string
	diskGB                   int64
	json                     bool
	aged                     int
	disks                    []string
	memoryMiB                uint64
}

func systemNames() []string { return namesOf(system.All()) }

func namesOf(systems []*system.System) (names []string) {
	for _, s := range systems {
		names = append(names, s.Name)
	}
	return names
}

func parseOptions(args []string) (*options, error) {
	o := &options{}
	flags := pflag.NewFlagSet("bench/compare", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.BoolVar(&o.json, "json", false, "end with a line of JSON that has each system's best rate")
	names := flags.StringSlice("systems", systemNames(), "what to measure, in this order")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long each trial measures, in whole seconds")
	flags.DurationVar(&o.warmup, "warmup", 3*time.Second, "load before that, which is left out of the figures")
	flags.IntVar(&o.maxTrials, "trials", 7, "the most trials for a system")
	flags.DurationVar(&o.budget, "budget", time.Hour, "start no trial that is likely to end later than this")
	rates := flags.StringToInt("start", nil, "first rates, such as nats=50000,etcd=20000 (default: a guess from the cores)")
	settings := flags.StringArray("set", nil, "change a `setting`, such as nats.streams=4 or postgres.--commit_delay=500")
	flags.StringVar(&o.serverCPUs, "server-cpus", "", "`CPUs` for storage (default: 12, or half of a machine with under 16)")
	flags.StringVar(&o.loadCPUs, "load-cpus", "", "`CPUs` for the load (default: the rest)")
	flags.StringVar(&o.dir, "dir", "/var/tmp", "where the clusters keep their data: a real disk that every user can reach")
	flags.Int64Var(&o.diskGB, "disk", 40, "stop a trial whose data passes this many GB")
	flags.IntVar(&o.aged, "aged", 0, "compare Waybill and PostgreSQL on a store that holds this many `parcels`")
	flags.StringSliceVar(&o.disks, "node-dirs", nil, "with --aged: a `directory` for each of the three replicas")
	flags.Uint64Var(&o.memoryMiB, "machine-memory", 0, "with --aged: limit each replica's memory, with the kernel's cache, to this many `MiB`")
	flags.StringVar(&o.out, "out", "waybill-compare", "`directory` for trials.txt and latency.svg")
	flags.StringVar(&o.redraw, "redraw", "", "measure nothing, and report on the table of trials in this `file`")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case o.duration < time.Second || o.warmup < 0 || o.duration%time.Second != 0 || o.warmup%time.Second != 0:
		return nil, errors.New("--duration and --warmup must be whole seconds, and the duration at least one")
	case o.maxTrials < 1:
		return nil, errors.New("--trials must be at least 1")
	case (o.serverCPUs == "") != (o.loadCPUs == ""):
		return nil, errors.New("--server-cpus and --load-cpus go together")
	case o.aged <= 0 && (o.aged < 0 || o.disks != nil || o.memoryMiB > 0):
		return nil, errors.New("--node-dirs and --machine-memory need --aged, of at least 1")
	case o.disks != nil && len(o.disks) != 3:
		return nil, errors.New("--node-dirs takes three directories")
	}
	if o.aged > 0 && !flags.Changed("systems") {
		*names = namesOf(system.Aged())
	}
	if err := o.chooseCPUs(); err != nil {
		return nil, err
	}
	return o, o.chooseSystems(*names, *rates, *settings)
}

func (o *options) chooseCPUs() (err error) {
	if o.serverCPUs == "" {
		if o.serverCPUs, o.loadCPUs, err = host.SplitCPUs(); err != nil {
			return err
		}
	}
	o.cores, err = host.CountCPUs(o.serverCPUs)
	return err
}

func (o *options) chooseSystems(names []string, rates map[string]int, settings []string) error {
	all := system.All()
	if o.aged > 0 {
		all = system.Aged()
	}
	find := func(name string) (*system.System, error) {
		if i := slices.Index(namesOf(all), name); i >= 0 {
			return all[i], nil
		}
		return nil, fmt.Errorf("%q is not one of %v", name, namesOf(all))
	}
	for _, s := range all {
		if o.cores < host.StandardCores {
			// Three replicas' fixed costs weigh more on few cores.
			share := float64(o.cores) / host.StandardCores
			s.Rate = math.Ceil(s.Rate * share * (1 + share) / 2)
		}
	}
	for _, name := range names {
		s, err := find(name)
		if err != nil {
			return err
		}
		o.systems = append(o.systems, s)
	}
	for name, rate := range rates {
		s, err := find(name)
		if err != nil {
			return err
		}
		if rate < 1 {
			return errors.New("a rate must be at least 1")
		}
		s.Rate = float64(rate)
	}
	for _, setting := range settings {
		name, pair, _ := strings.Cut(setting, ".")
		key, value, _ := strings.Cut(pair, "=")
		s, err := find(name)
		if err == nil {
			err = s.Settings.Set(key, value)
		}
		if err != nil {
			return fmt.Errorf("--set %s: %w", setting, err)
		}
	}
	return nil
}
