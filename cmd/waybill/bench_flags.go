package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/internal/verify/load"
)

// ownClusterFlags describe the cluster that bench starts when it has no --addr.
var ownClusterFlags = []string{
	"nodes", "shards", "replicas", "window", "keep-outcomes", "memory", "dir", "port", "server-cpus", "secure", "regions",
	"machine-memory", "node-dirs", "then", "small-disk", "program",
}

// With --small-disk, the window and a parcel's journey are those of a run of 60 s.
const (
	smallDiskTime = 30 * time.Second
	smallDiskLog  = "2GiB"
)

const followUpsHelp = "give every cash write a follow-up, which adds the cash to a driver's record"

// addFlags returns a function that completes and checks b once the flags are parsed.
func (b *bench) addFlags(flags *pflag.FlagSet) func() error {
	c := &b.load
	flags.SortFlags = false
	flags.Float64Var(&c.Rate, "rate", c.Rate, "standard writes a second")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "how long to measure")
	flags.DurationVar(&c.Warmup, "warmup", c.Warmup, "load before that, which is left out of the figures")
	// A search finds the rate that the README reports. It is off because it takes many runs. Use it to compare
	// machines or builds: journal/comparing-with-peers.md.
	flags.BoolVar(&b.search, "search", false, "find the best rate, starting from --rate")
	flags.DurationVar(&b.limit, "p99", 50*time.Millisecond, "the p99 that a rate must meet in a search")
	flags.BoolVar(&b.json, "json", false, "print the result as one line of JSON")
	flags.Uint64Var(&c.Seed, "seed", 0, "seed of the arrivals and the keys (default: a fresh one)")
	flags.DurationVar(&c.Drain, "drain", c.Drain, "how long to wait for the last answers")
	flags.DurationVar(&c.CheckTime, "check-time", c.CheckTime, "how long to read parcels back, in random order; 0 reads them all")
	// A trace lets "waybill audit" check every promise. It is off because it costs the load 0.6 µs a record, and
	// disk. Turn it on for any run with faults: journal/auditor.md.
	flags.StringVar(&c.TraceDir, "trace", "", "record every attempt and answer in this `directory`, for an audit")
	// Pinning, here and with --server-cpus, keeps the load from taking the nodes' processors. It is off because
	// the right sets depend on the machine. Use it for any figure that you report: journal/load-generator.md.
	flags.StringVar(&b.loadCPUs, "load-cpus", "", "pin the load to these `CPUs`, such as 12-27")

	steps := []func() error{b.addClusterFlags(flags), b.addShapeFlags(flags), b.addAgedFlags(flags), b.addPartFlags(flags)}
	return func() error {
		if !flags.Changed("seed") {
			c.Seed = load.NewSeed()
		}
		for _, step := range steps {
			if err := step(); err != nil {
				return err
			}
		}
		return c.Check()
	}
}

func (b *bench) addClusterFlags(flags *pflag.FlagSet) func() error {
	own := &b.cluster
	flags.StringSliceVar(&b.load.Addrs, "addr", nil, "nodes of a running cluster (default: start one); never from the environment")
	_ = flags.SetAnnotation("addr", onlyTyped, nil) // The flag exists.
	var access access
	access.register(flags)
	// This measures a cluster as it should be deployed, at about 9% more CPU. It is off so that figures compare
	// with those of other stores, which run without TLS. Use it for sizing: journal/switches.md.
	flags.BoolVar(&own.Secure, "secure", false, "own cluster: use TLS on every connection, and tokens")
	flags.StringVar(&own.Binary, "program", "", "own cluster: run the nodes with the waybill at this `path`, to measure another version alike")
	flags.IntVar(&own.Nodes, "nodes", 3, "own cluster: number of nodes")
	flags.IntVar(&own.Shards, "shards", 2000, "own cluster: number of shards")
	flags.IntVar(&own.Replicas, "replicas", 0, "own cluster: replicas of each shard (default 3)")
	flags.DurationVar(&own.Window, "window", 0, "own cluster: the window (default: half the duration, up to 15m)")
	flags.DurationVar(&own.KeepOutcomes, "keep-outcomes", 0, "own cluster: how long outcomes are kept (default: 1.5 windows)")
	memory := flags.String("memory", "", "own cluster: each node's memory budget, such as 2GiB")
	flags.StringVar(&own.Dir, "dir", ".", "own cluster: where to make its directory, which is removed after a good run")
	flags.IntVar(&own.Port, "port", 0, "own cluster: first port (default: free ones)")
	flags.StringVar(&own.CPUs, "server-cpus", "", "own cluster: pin the nodes to these `CPUs`: 0-11, which are dealt out if they divide evenly, or 0-3/4-7/8-11 for each")
	// This lets a long run fit on the disk. It is off because expiry is a burden that the standard load lacks.
	// Turn it on for minutes at full speed: journal/long-run.md.
	smallDisk := flags.Bool("small-disk", false, fmt.Sprintf("own cluster: keep delivered parcels for one window, %v unless given, and %s of log", smallDiskTime, smallDiskLog))
	routes := addRegionFlags(flags)

	return func() (err error) {
		if b.routes, err = routes(); err != nil {
			return err
		}
		if len(b.load.Addrs) > 0 {
			for _, name := range ownClusterFlags {
				if flags.Changed(name) {
					return fmt.Errorf("--%s is for a cluster that bench starts, so it does not go with --addr", name)
				}
			}
			err := access.load(strings.Join(b.load.Addrs, ","))
			b.load.TLS, b.load.Token = access.tls, access.token
			return err
		}
		if b.loadCPUs != "" && own.CPUs == "" {
			return errors.New("--load-cpus needs --server-cpus, or the nodes would share the load's CPUs")
		}
		if *smallDisk {
			own.Window = cmp.Or(own.Window, smallDiskTime)
			b.load.KeepParcels, own.Flags = own.Window, append([]string{"--retained-log", smallDiskLog}, own.Flags...)
		}
		own.Window = cmp.Or(own.Window, min(b.load.Duration/2, 15*time.Minute))
		own.KeepOutcomes = cmp.Or(own.KeepOutcomes, own.Window*3/2)
		if *memory != "" {
			own.Flags = append([]string{"--memory", *memory}, own.Flags...)
		}
		return nil
	}
}

// addShapeFlags adds the variations on the standard load. They gain no speed. Those that are off by default add a
// burden that the standard load lacks, and would make its figures incomparable. Turn one on to measure that
// burden. The journal has an entry for each: admission.md for --crude and --hot-crude, hot-shard.md for --hot-rate
// and --hot-direct, follow-ups.md for --follow-ups, runs/faults.md for --churn, and fleet.md for --reconnect-at.
func (b *bench) addShapeFlags(flags *pflag.FlagSet) func() error {
	s := &b.load.Shape
	flags.IntVar(&s.Scanners, "scanners", s.Scanners, "clients with one connection each")
	flags.IntVar(&s.Hubs, "hubs", s.Hubs, "clients that connect to every owner")
	flags.IntVar(&s.HubInFlight, "hub-in-flight", s.HubInFlight, "requests that each of those may have in flight")
	flags.Float64Var(&s.BadLinks, "bad-links", s.BadLinks, "share of clients with bad links")
	flags.Float64Var(&s.Crude, "crude", 0, "share of clients that resend every 50 ms, without backoff")
	flags.Float64Var(&s.Churn, "churn", 0, "clients a second that vanish, as others appear under new names")
	flags.DurationVar(&s.ReconnectAt, "reconnect-at", 0, "break the connections of all scanners at once, this long into the run")
	mix := flags.IntSlice("mix", []int{int(s.Mix.Scans), int(s.Mix.Counts), int(s.Mix.Cash)}, "weights of scans, counter adds and cash on delivery")
	flags.BoolVar(&s.FollowUps, "follow-ups", false, followUpsHelp)
	flags.Float64Var(&s.Reads, "reads", s.Reads, "reads for each standard write")
	addMaxStale(flags, &s.MaxStale)
	flags.IntVar(&s.Counters, "counters", s.Counters, "number of counters")
	flags.Float64Var(&s.Skew, "skew", s.Skew, "Zipf exponent of the counters; 0 is uniform")
	flags.IntVar(&s.EventSize, "event-size", s.EventSize, "bytes in an event")
	flags.Float64Var(&s.Hot.Rate, "hot-rate", 0, "further writes a second, all to one shard; --rate 0 runs them alone")
	flags.IntVar(&s.Hot.Writers, "hot-writers", 5000, "further clients that send the hot writes")
	flags.IntVar(&s.Hot.Counters, "hot-counters", 1, "counters that the hot writes are spread over")
	flags.BoolVar(&s.Hot.Direct, "hot-direct", false, "make the hot writers hub servers instead of scanners")
	flags.BoolVar(&s.Hot.Crude, "hot-crude", false, "make all the hot writers crude")
	flags.Float64Var(&s.RetryRate, "retry-rate", s.RetryRate, "acknowledged writes a second that are sent again later")
	flags.DurationSliceVar(&s.RetryAges, "retry-age", nil, "ages at which they are (default: across the window, and at 1.2 windows)")

	return func() error {
		if len(*mix) != 3 {
			return errors.New("--mix takes three weights, such as 60,25,15")
		}
		s.Mix = load.Mix{Scans: float64((*mix)[0]), Counts: float64((*mix)[1]), Cash: float64((*mix)[2])}
		if s.Hot.Rate == 0 {
			s.Hot = load.Hot{}
		}
		return nil
	}
}

func (b *bench) addPartFlags(flags *pflag.FlagSet) func() error {
	c := &b.load
	part := flags.String("part", "1/1", "take part `i/n` of a run that n processes share")
	start := flags.String("start", "", "when to begin, in RFC 3339 or seconds since 1970 (default: once all parts are connected)")
	flags.DurationVar(&c.ClockError, "clock-error", 0, "how far this machine's clock may be from the others', for the trace")

	return func() (err error) {
		if _, err := fmt.Sscanf(*part, "%d/%d", &c.Part, &c.Parts); err != nil {
			return fmt.Errorf("--part %q is not like 2/5", *part)
		}
		c.Part--
		if c.Parts > 1 && (len(c.Addrs) == 0 || !flags.Changed("seed") || !b.json) {
			return errors.New("--part needs --addr, --json, and the same --seed in every part")
		}
		if b.search && (c.Parts > 1 || *start != "") {
			return errors.New("--search does not go with --part or --start")
		}
		if seconds, notNumber := strconv.ParseInt(*start, 10, 64); notNumber == nil {
			c.Start = time.Unix(seconds, 0)
		} else if *start != "" {
			c.Start, err = time.Parse(time.RFC3339, *start)
		}
		return err
	}
}
