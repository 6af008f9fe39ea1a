// Package system runs one trial of one system, on a fresh cluster of three durable replicas.
package system

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
)

const replicas = 3

// System is Waybill or a peer.
type System struct {
	Name string
	// Rate is where a search on 12 cores begins.
	Rate     float64
	Settings Settings
	// Install, if set, makes sure that the system's programs are there.
	Install func(ctx context.Context) error
	Run     func(ctx context.Context, trial Trial) (Result, error)
}

// All returns the systems at their best known settings, which journal/comparing-with-peers.md explains.
func All() []*System {
	return []*System{
		{Name: "waybill", Rate: 320_000, Run: runWaybill, Settings: Settings{}},
		// As the peers are fed: by a few connections on good links, with many writes in flight on each.
		{Name: "waybill-gateways", Rate: 440_000, Run: runWaybill,
			Settings: Settings{"--scanners": "0", "--hubs": "8", "--hub-in-flight": "4096", "--bad-links": "0"}},
		{Name: "nats", Rate: 70_000, Run: peer(startNATS),
			Settings: Settings{"streams": "4", "conns": "1", "window": "256", "subjects": "stream", "gogc": "400"}},
		{Name: "etcd", Rate: 42_000, Run: peer(startEtcd),
			Settings: Settings{"conns": "4", "window": "8", "batch": "128", "gogc": "400", "--backend-batch-limit": "1000"}},
		{Name: "postgres", Rate: 220_000, Run: peer(startPostgres), Install: installPostgres,
			Settings: Settings{"conns": "24", "batch": "500", "mode": "set", "--wal_init_zero": "off", "--commit_delay": "1000"}},
		{Name: "valkey", Rate: 240_000, Run: peer(startValkey), Install: findValkey,
			Settings: Settings{"primaries": "12", "conns": "1", "batch": "500"}},
	}
}

// Aged returns the systems that can be measured on an old store, at their best known settings for that.
func Aged() []*System {
	return []*System{
		{Name: "waybill", Rate: 150_000, Run: runWaybill, Settings: Settings{}},
		// A connection waits for each read in turn, so it takes many.
		{Name: "postgres", Rate: 20_000, Run: peer(startPostgres), Install: installPostgres,
			Settings: Settings{"conns": "96", "batch": "500", "mode": "set", "--wal_init_zero": "off", "--wal_compression": "lz4"}},
	}
}

// Trial says what to run, and where.
type Trial struct {
	load.Config
	Settings Settings
	// Bin holds the programs that bench/compare built, and Dir is empty.
	Bin, Dir             string
	ServerCPUs, LoadCPUs string
	// Disks, if set, are an empty directory for each replica's data.
	Disks []string
	// Memory, if set, bounds each replica's memory, with the kernel's cache.
	Memory uint64
}

// Result is what a trial measured.
type Result struct {
	load.Figures
	// Memory is all three replicas' at the end, in MiB.
	Memory float64
}

// A starter starts a peer's cluster and connects to it. Both last until ctx ends.
type starter func(ctx context.Context, trial Trial, servers *host.Servers) (load.Client, error)

func peer(start starter) func(context.Context, Trial) (Result, error) {
	return func(ctx context.Context, trial Trial) (Result, error) {
		servers := &host.Servers{Dir: trial.Dir, CPUs: trial.ServerCPUs, Limit: trial.Memory}
		if percent, ok := trial.Settings["gogc"]; ok {
			servers.Env = []string{"GOGC=" + percent}
		}
		defer servers.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		client, err := start(ctx, trial, servers)
		if err != nil {
			return Result{}, fmt.Errorf("starting: %w", err)
		}
		figures, err := load.Run(ctx, trial.Config, client, servers.CPU)
		return Result{Figures: figures, Memory: float64(servers.Memory() >> 20)}, err
	}
}

// Settings tunes a system and its client. bench/README.md lists them.
type Settings map[string]string

var (
	countSettings = []string{"streams", "primaries", "conns", "window", "batch", "gogc"}
	wordSettings  = map[string][]string{"subjects": {"stream", "key"}, "mode": {"set", "pipeline"}}
)

// Set changes a setting. One that starts with "--" is a flag for the servers.
func (s Settings) Set(name, value string) error {
	if !strings.HasPrefix(name, "--") {
		if _, known := s[name]; !known {
			return fmt.Errorf("there is no setting %q", name)
		}
		if n, err := strconv.Atoi(value); slices.Contains(countSettings, name) && (err != nil || n < 1) {
			return fmt.Errorf("%s must be a whole number, at least 1", name)
		}
		if words, ok := wordSettings[name]; ok && !slices.Contains(words, value) {
			return fmt.Errorf("%s must be one of %v", name, words)
		}
	}
	s[name] = value
	return nil
}

func (s Settings) count(name string) int {
	n, _ := strconv.Atoi(s[name]) // Set has checked it.
	return n
}

func (s Settings) serverFlags() []string {
	return slices.DeleteFunc(s.list(), func(pair string) bool { return !strings.HasPrefix(pair, "--") })
}

// serverWords is serverFlags for a server that takes each value as a word of its own.
func (s Settings) serverWords() (words []string) {
	for _, flag := range s.serverFlags() {
		words = append(words, strings.SplitN(flag, "=", 2)...)
	}
	return words
}

func (s Settings) list() (pairs []string) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		pairs = append(pairs, name+"="+s[name])
	}
	return pairs
}

func (s Settings) String() string { return strings.Join(s.list(), " ") }
