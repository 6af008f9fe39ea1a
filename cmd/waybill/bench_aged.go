package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/tune"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// addAgedFlags adds what measures an old store. It is off because a fill takes time and disk: journal/aged-load.md.
func (b *bench) addAgedFlags(flags *pflag.FlagSet) func() error {
	aged := &b.load.Aged
	flags.IntVar(&aged.Parcels, "aged", 0, "first fill the store with this many `parcels`, and play the aged load")
	flags.IntVar(&aged.Passes, "fill-passes", 1, "with --aged: spread a parcel's scans over this many passes, up to 10")
	flags.BoolVar(&aged.Bare, "bare", false, "with --aged: give those parcels no events, so that more fit on the disk")
	flags.StringSliceVar(&b.sequels, "then", nil, "own cluster, with --aged: last, time a `restart` of all nodes, a refill of one, or both")
	flags.StringSliceVar(&b.nodeDirs, "node-dirs", nil, "own cluster: keep the nodes' data under these `directories`, one each, and not under --dir")
	limit := flags.String("machine-memory", "", "own cluster: limit each node's memory, with the kernel's cache, to this `size`; needs root")

	return func() (err error) {
		if aged.Parcels == 0 {
			for _, name := range []string{"fill-passes", "bare", "then"} {
				if flags.Changed(name) {
					return fmt.Errorf("--%s needs --aged", name)
				}
			}
			*aged = load.Aged{}
		}
		for _, name := range b.sequels {
			if name != "restart" && (name != "refill" || b.cluster.Nodes < 3) {
				return errors.New("--then takes restart and, with three nodes or more, refill")
			}
		}
		if *limit == "" {
			return nil
		}
		if !flags.Changed("memory") {
			return errors.New("--machine-memory needs a --memory that fits in it")
		}
		if b.machineMemory, err = humanize.ParseBytes(*limit); err != nil || b.machineMemory == 0 {
			return fmt.Errorf("--machine-memory %q is not a size like 2GiB", *limit)
		}
		return nil
	}
}

func sampleDisk(cluster *devcluster.Cluster) (usage.DiskSample, error) {
	var pids []int
	var dirs []string
	for _, node := range cluster.Nodes() {
		pids, dirs = append(pids, node.PID()), append(dirs, node.Dir)
	}
	return usage.Disk(dirs, pids)
}

// sequel stops all nodes and starts them again or, for a refill, starts the last one on an empty disk.
func sequel(name string, cluster *devcluster.Cluster) load.Sequel {
	nodes := cluster.Nodes()
	prepare, wait := (*devcluster.Node).Stop, (*devcluster.Node).WaitServing
	if name == "refill" {
		nodes, wait = nodes[len(nodes)-1:], (*devcluster.Node).WaitReady
		prepare = func(n *devcluster.Node) error {
			return errors.Join(cluster.WaitReady(context.Background()), n.Stop(), n.Wipe())
		}
	}
	all := func(do func(*devcluster.Node) error) error {
		var group errgroup.Group
		for _, n := range nodes {
			group.Go(func() error { return do(n) })
		}
		return group.Wait()
	}
	return load.Sequel{Name: name, Prepare: func() error { return all(prepare) }, Do: func(ctx context.Context) error {
		if err := all((*devcluster.Node).Restart); err != nil {
			return err
		}
		return all(func(n *devcluster.Node) error { return wait(n, ctx) })
	}}
}

// limitMemory gives each node a limit of its own. Call release once the nodes have ended, also after an error.
func limitMemory(cluster *devcluster.Config, bytes uint64) (release func() error, _ error) {
	var groups []*tune.Memory
	release = func() (err error) {
		for _, group := range groups {
			err = errors.Join(err, group.Close())
		}
		return err
	}
	for range cmp.Or(cluster.Nodes, 3) {
		group, err := tune.LimitMemory(bytes)
		if err != nil {
			return release, fmt.Errorf("--machine-memory: %w", err)
		}
		groups = append(groups, group)
	}
	alsoCustomize(cluster, func(index int, spec *devcluster.Spec) {
		spec.Prefix = append(groups[index].Enter(), spec.Prefix...)
	})
	return release, nil
}
