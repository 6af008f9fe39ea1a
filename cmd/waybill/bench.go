package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/tune"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// bench is the settings of `waybill bench`.
type bench struct {
	load load.Config
	// cluster is started for each run if load has no addresses.
	cluster devcluster.Config
	// routes, if set, put its zones in regions.
	routes   *rig.Routes
	loadCPUs string
	search   bool
	limit    time.Duration
	json     bool
	// machineMemory, if set, bounds each node of its own cluster, with the kernel's cache.
	machineMemory uint64
	// nodeDirs, if set, are the disks that the nodes take in turn.
	nodeDirs []string
	// sequels names what is done to its own cluster after an aged run.
	sequels []string
}

func newBenchCommand() *cobra.Command {
	b := &bench{load: load.Standard(2000, 30*time.Second)}
	cmd := &cobra.Command{
		Use:   "bench [flags] [-- flags for serve]",
		Short: "Measure a cluster under Parcelwise's load, and check every answer",
		Long: "Bench plays scanners and hub servers against a cluster of its own, or the one at --addr.\n" +
			"It is open loop: a wait runs from when the write was due. It checks every answer, reads\n" +
			"the records back, and fails on any wrong answer. bench/benchmarks.md has the details.",
		Example: "  waybill bench --rate 2000 --duration 30s\n" +
			"  waybill bench --search --rate 50000 --duration 60s --server-cpus 0-11 --load-cpus 12-27",
	}
	parse := b.addFlags(cmd.Flags())
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
			return usageError(cmd, fmt.Errorf("unexpected argument %q", args[0]))
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b.cluster.Flags, b.load.Progress = args, cmd.ErrOrStderr()
		if err := parse(); err != nil {
			return usageError(cmd, err)
		}
		if b.routes != nil && !rig.Isolated() {
			code, err := rig.Isolate(cmd.Context())
			if err != nil {
				return err
			}
			os.Exit(code) // The isolated copy has said all there is to say.
		} else if b.routes != nil {
			regions, err := rig.NewRegions(*b.routes)
			if err != nil {
				return err
			}
			defer regions.Close()
			b.load.Regions = &rig.Clients{Regions: regions, Routes: *b.routes}
			b.cluster.Customize = func(index int, spec *devcluster.Spec) {
				spec.MoveTo(regions.Enter(index%rig.RegionCount), rig.RegionAddr(index%rig.RegionCount))
			}
		}
		if err := tune.Pin(b.loadCPUs); err != nil {
			return err
		}
		if b.search {
			return b.runSearch(cmd.Context(), cmd.OutOrStdout())
		}
		result, err := b.run(cmd.Context(), b.load)
		if result != nil {
			err = errors.Join(err, printBench(cmd, result, b.json))
		}
		return err
	}
	cmd.AddCommand(newBenchMergeCommand())
	return cmd
}

// run may return a result beside an error, if a node of its own cluster died.
func (b *bench) run(ctx context.Context, config load.Config) (result *load.Result, err error) {
	defer tune.Heap((config.Rate*(1+config.Reads)+config.Hot.Rate)/float64(config.Parts), config.Warmup+config.Duration)()
	if config.CountWritten = true; len(config.Addrs) > 0 {
		return load.Run(ctx, config)
	}
	own := b.cluster
	own.DealCPUs()
	if b.machineMemory > 0 {
		release, refused := limitMemory(&own, b.machineMemory)
		defer func() { err = errors.Join(err, release()) }()
		if refused != nil {
			return nil, refused
		}
	}
	dirs, err := newBenchDirs(append([]string{own.Dir}, b.nodeDirs...))
	if err != nil {
		return nil, err
	}
	if own.Dir = dirs[0]; len(dirs) > 1 {
		alsoCustomize(&own, func(index int, spec *devcluster.Spec) {
			spec.Dir = filepath.Join(dirs[1+index%len(b.nodeDirs)], spec.Name)
		})
	}
	defer func() {
		if ctx.Err() == nil && (err != nil || result.Err() != nil) {
			fmt.Fprintln(config.Progress, "the cluster's data and logs are kept in", strings.Join(dirs, ", "))
		} else {
			err = errors.Join(err, removeBenchDirs(dirs))
		}
	}()

	began := time.Now()
	cluster, err := devcluster.Start(ctx, own)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(config.Progress, "%d nodes with %d shards ready in %.1f s\n", own.Nodes, own.Shards, time.Since(began).Seconds())
	config.Addrs, config.TLS = cluster.Addresses(), cluster.TLS()
	if own.Secure {
		if config.Token, err = cluster.Token("bench", token.Write, token.MaxClients); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
	}
	if runtime.GOOS == "linux" {
		for _, node := range cluster.Nodes() {
			config.Nodes = append(config.Nodes, usage.Process(node.Name, node.PID))
		}
		if config.Aged.Parcels > 0 {
			config.Disk = func() (usage.DiskSample, error) { return sampleDisk(cluster) }
		}
	}
	config.AfterFill = cluster.WaitReady
	for _, name := range b.sequels {
		config.Sequels = append(config.Sequels, sequel(name, cluster))
	}
	result, err = load.Run(ctx, config)
	// The data is thrown away, so there is no need to wait for an orderly stop.
	for _, node := range cluster.Nodes() {
		err = errors.Join(err, node.Crashed())
		node.Kill()
	}
	return result, errors.Join(err, cluster.Close())
}

// newBenchDir makes a fresh directory under parent. That is the working
// directory by default, since /tmp is often memory, where fsync is free.
func newBenchDir(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "waybill-bench-")
}

func newBenchDirs(parents []string) (dirs []string, _ error) {
	for _, parent := range parents {
		dir, err := newBenchDir(parent)
		if err != nil {
			return nil, errors.Join(err, removeBenchDirs(dirs))
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}

func removeBenchDirs(dirs []string) (err error) {
	for _, dir := range dirs {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

// alsoCustomize edits each node's Spec after whatever already does.
func alsoCustomize(cluster *devcluster.Config, edit func(index int, spec *devcluster.Spec)) {
	earlier := cluster.Customize
	cluster.Customize = func(index int, spec *devcluster.Spec) {
		if earlier != nil {
			earlier(index, spec)
		}
		edit(index, spec)
	}
}

// printBench prints a result, and returns an error if it holds a wrong answer.
func printBench(cmd *cobra.Command, result *load.Result, asJSON bool) error {
	fmt.Fprintln(cmd.ErrOrStderr())
	if !asJSON {
		result.WriteSummary(cmd.OutOrStdout())
		return result.Err()
	}
	result.WriteSummary(cmd.ErrOrStderr())
	return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(result), result.Err())
}
