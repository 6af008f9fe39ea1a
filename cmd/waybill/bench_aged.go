package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/tune"
)

// addAgedFlags adds what measures an old store. It is off because a fill takes time and disk: journal/aged-load.md.
func (b *bench) addAgedFlags(flags *pflag.FlagSet) func() error {
	aged := &b.load.Aged
	flags.IntVar(&aged.Parcels, "aged", 0, "first fill the store with this many `parcels`, and play the aged load")
	flags.IntVar(&aged.Passes, "fill-passes", 1, "with --aged: spread a parcel's scans over this many passes, up to 10")
	flags.StringSliceVar(&b.nodeDirs, "node-dirs", nil, "own cluster: keep the nodes' data under these `directories`, one each, and not under --dir")
	limit := flags.String("machine-memory", "", "own cluster: limit each node's memory, with the kernel's cache, to this `size`; needs root")

	return func() (err error) {
		if aged.Parcels == 0 {
			if flags.Changed("fill-passes") {
				return errors.New("--fill-passes needs --aged")
			}
			*aged = load.Aged{}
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
