package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func newDevCommand() *cobra.Command {
	var config devcluster.Config
	settings := cluster.DefaultSettings()
	cmd := &cobra.Command{
		Use:   "dev [flags] [-- flags for serve]",
		Short: "Start a cluster on this machine",
		Long: "Dev starts each node as its own `waybill serve` process on loopback, without TLS,\n" +
			"and stops them all on Ctrl-C. It does not restart a node that dies.\n" +
			"Given a directory that it used before, it starts that cluster again, with its data.",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return usageError(cmd, fmt.Errorf("unexpected argument %q", args[0]))
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cluster.CheckWindow(config.Window); err != nil {
				return err
			}
			if err := resumeDev(cmd, &config); err != nil {
				return err
			}
			settings.Window, settings.KeepOutcomes = config.Window, config.KeepOutcomes
			if err := settings.Check(); err != nil {
				return err
			}
			// The flag erase-within shows no less than the other settings allow, so those must be complete by now.
			config.Flags = withOptionFlags(cmd.Flags(), args)
			return runDev(cmd.Context(), cmd.OutOrStdout(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "waybill-dev", "directory for data, logs and cluster.json")
	flags.IntVar(&config.Nodes, "nodes", 3, "number of nodes")
	flags.IntVar(&config.Shards, "shards", 64, "number of shards")
	flags.IntVar(&config.Replicas, "replicas", 0, "replicas of each shard (default 3, or one a node if there are fewer)")
	flags.IntVar(&config.Port, "port", 7400, "first port: each node takes ten, and 0 picks free ones")
	flags.DurationVar(&config.Window, "window", 15*time.Minute, "how long a retry gets its original result")
	flags.DurationVar(&config.KeepOutcomes, "keep-outcomes", settings.KeepOutcomes, "how long an outcome can be looked up")
	addOptionFlags(flags, &settings)
	return cmd
}

// resumeDev lets a directory that was used before supply the flags that were not given.
func resumeDev(cmd *cobra.Command, config *devcluster.Config) error {
	saved, found, err := devcluster.ReadShape(config.Dir)
	if !found {
		return err
	}
	keep(cmd, "nodes", &config.Nodes, saved.Nodes)
	keep(cmd, "shards", &config.Shards, saved.Shards)
	keep(cmd, "replicas", &config.Replicas, saved.Replicas)
	keep(cmd, "port", &config.Port, saved.Port)
	keep(cmd, "window", &config.Window, saved.Window)
	keep(cmd, "keep-outcomes", &config.KeepOutcomes, saved.KeepOutcomes)
	return nil
}

func keep[T any](cmd *cobra.Command, flag string, value *T, saved T) {
	if !cmd.Flags().Changed(flag) {
		*value = saved
	}
}

func runDev(ctx context.Context, out io.Writer, config devcluster.Config) error {
	config.OnExit = func(node *devcluster.Node, err error) {
		fmt.Fprintf(out, "%s has died (%v). Its log is %s, and its argv in %s starts it again.\n",
			node.Name, err, node.Log, filepath.Join(config.Dir, devcluster.ManifestName))
	}
	fmt.Fprintf(out, "Starting %d nodes with %d shards in %s\n", config.Nodes, config.Shards, config.Dir)
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printWelcome(out, cluster.Nodes())

	<-ctx.Done()
	fmt.Fprintln(out, "Stopping. The data stays in", config.Dir)
	return cluster.Close()
}

// The shell makes the seq, so that the write is fresh whenever it is pasted.
const welcome = `
Collect $40 for a parcel. Then run the curl again: a retry gets the same answer, and adds nothing.

  SEQ=$(date +%%s)000000
  curl %[1]s/v1/write -d '{"client":"scanner-17","seq":'$SEQ',"key":"parcel/1Z9","ops":[{"add":{"field":"cod_cents","amount":4000}}]}'

Read it from any node:

  curl '%[2]s/v1/record?key=parcel/1Z9'

Ready. The console is at %[1]s/ and Ctrl-C stops the cluster.
`

func printWelcome(out io.Writer, nodes []*devcluster.Node) {
	fmt.Fprintln(out)
	for _, node := range nodes {
		fmt.Fprintf(out, "  %s  %s  pid %d\n", node.Name, node.URL(), node.PID())
	}
	fmt.Fprintf(out, welcome, nodes[0].URL(), nodes[len(nodes)-1].URL())
}
