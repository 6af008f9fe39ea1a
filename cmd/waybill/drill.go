package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/verify/drill"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
	"github.com/parcelwise/waybill/internal/verify/load/tune"
)

const inconclusiveStatus = 3

func newDrillCommand() *cobra.Command {
	config := drill.Defaults()
	var loadCPUs string
	var isolate bool
	var routes func() (*rig.Routes, error)
	cmd := &cobra.Command{
		Use:   "drill [flags] [-- flags for serve]",
		Short: "Run a cluster under load and faults, and audit it",
		Long: "Drill starts a cluster on this machine, plays the standard load, makes one fault after\n" +
			"another, and audits all that the clients saw. On a broken promise, or a node that dies or\n" +
			"does not recover, it exits with 1 and keeps its directory.\n\n" +
			"Answers are always judged. Waits are judged only if a calm spell before the faults showed\n" +
			"room. If it did not, and nothing else failed, the drill is inconclusive and exits with 3.\n\n" + drill.Help(),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return usageError(cmd, fmt.Errorf("unexpected argument %q", args[0]))
			}
			var err error
			if config.Regions, err = routes(); err != nil {
				return usageError(cmd, err)
			}
			if config.Scenario == "regions" {
				keep(cmd, "max-stale", &config.MaxStale, 10*time.Second)
			} else if config.Regions != nil {
				config.Regions.Spread = false
			}
			if isolate && !rig.Isolated() {
				code, err := rig.Isolate(cmd.Context())
				if err == nil {
					os.Exit(code) // The isolated copy has said all there is to say.
				}
				fmt.Fprintln(cmd.OutOrStdout(), "Running without namespaces:", err)
			}
			if config.Scenario == "storm" || config.Scenario == "migration" {
				keep(cmd, "storm-clients", &config.StormClients, 5000)
				keep(cmd, "storm-rate", &config.StormRate, 10_000)
			}
			if err := tune.Pin(loadCPUs); err != nil {
				return err
			}
			// Recording a write doubles its garbage, and a storm must fit well between two collections.
			defer tune.Heap(3*(config.Rate+config.StormRate), 30*time.Second)()
			config.ServeFlags, config.Out = args, cmd.OutOrStdout()
			return runDrill(cmd, config)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the faults and the load")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "how long the load runs")
	flags.StringSliceVar(&config.Faults, "faults", nil, "the faults to draw from (default all)")
	flags.StringVar(&config.Scenario, "scenario", "", "play a script, and hold its figures to their targets")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "writes a second")
	flags.IntVar(&config.Clients, "clients", config.Clients, "scanners and hub servers (the standard load has 6000)")
	// This and --secure check more promises. They are off because they cost CPU, which a drill on one machine is
	// short of. Turn them on after a change to either: journal/follow-ups.md, journal/security.md.
	flags.BoolVar(&config.FollowUps, "follow-ups", false, followUpsHelp)
	addMaxStale(flags, &config.MaxStale)
	flags.IntVar(&config.StormClients, "storm-clients", config.StormClients, "clients on the hot shard (5000 in the scenarios)")
	flags.Float64Var(&config.StormRate, "storm-rate", config.StormRate, "their writes a second (10000 in the scenarios)")
	flags.IntVar(&config.Nodes, "nodes", config.Nodes, "number of nodes at the start")
	flags.IntVar(&config.Shards, "shards", config.Shards, "number of shards")
	flags.DurationVar(&config.Window, "window", config.Window, "how long a retry gets its original result")
	flags.BoolVar(&config.Secure, "secure", false, "use TLS and tokens")
	flags.IntVar(&config.Port, "port", 0, "first port: each node takes ten (default free ones)")
	flags.Int64Var(&config.DiskSize, "disk-size", config.DiskSize, "bytes in each node's sparse file system, if a fault needs one")
	flags.StringVar(&config.NodeCPUs, "node-cpus", "", "pin the nodes: 0-11 for all, or 0-3/4-7/8-11 for each")
	flags.StringVar(&loadCPUs, "load-cpus", "", "pin the load and the audit, and any node that --node-cpus does not")
	flags.StringVar(&config.Dir, "dir", "", "a new directory, which is kept (default a temporary one, kept on failure)")
	flags.StringVar(&config.OldBinary, "old-program", "", "an older waybill, which founds the cluster for the fault upgrade")
	routes = addRegionFlags(flags)
	flags.BoolVar(&isolate, "isolate", true, "run in namespaces of its own, which cuts and power loss need")
	return cmd
}

func runDrill(cmd *cobra.Command, config drill.Config) (err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	temporary := config.Dir == ""
	if temporary {
		config.Dir, err = os.MkdirTemp("", "waybill-drill-")
	} else if used, _ := os.ReadDir(config.Dir); len(used) > 0 {
		err = fmt.Errorf("%s is not empty, and a drill needs new keys", config.Dir)
	} else if config.Dir, err = filepath.Abs(config.Dir); err == nil {
		err = os.MkdirAll(config.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(config.Out, "Drill with seed %d in %s\n", config.Seed, config.Dir)
	if err := drill.Run(cmd.Context(), config); err != nil {
		if os.Remove(config.Dir) == nil { // It was empty: nothing ran.
			return err
		}
		kept := fmt.Errorf("%w\nThe logs, the data and the trace are kept in %s", err, config.Dir)
		if errors.Is(err, drill.ErrInconclusive) {
			return &exitError{inconclusiveStatus, kept}
		}
		return kept
	}
	if temporary {
		fmt.Fprintln(config.Out, "\nPassed. Give --dir to keep the trace and the chart.")
		return os.RemoveAll(config.Dir)
	}
	fmt.Fprintln(config.Out, "\nPassed. The chart is", filepath.Join(config.Dir, "waits.svg"))
	return nil
}

// newGateCommand is how a drill starts a node whose syncs it can stall or fail.
func newGateCommand() *cobra.Command {
	return &cobra.Command{
		Use:                drill.GateVerb + " GATE COMMAND...",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(2),
		RunE:               func(_ *cobra.Command, args []string) error { return rig.ExecGated(args[0], args[1:]) },
	}
}
