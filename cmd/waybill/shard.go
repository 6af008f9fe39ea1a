package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newShardCommand() *cobra.Command {
	return noun("shard", "List, move and recover shards",
		showAs(&cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the shards"}, (*admin.Client).Shards, printShards),
		newShardMoveCommand(),
		newShardRecoverCommand(),
	)
}

func newShardMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move SHARD --to NAME,NAME,NAME",
		Short: "Move a shard, and wait until it is there",
		Long: "Move puts a shard's replicas on the named nodes, while it serves. The first becomes its owner.\n" +
			"The balancer then leaves the shard alone for an hour, unless one of those nodes is drained or dies.\n" +
			"A move that does not fit on a node's disk is called off.",
		Args: exactArgs(1),
	}
	client := adminClient(cmd)
	to := cmd.Flags().StringSlice("to", nil, "the shard's new `nodes`")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("to", completeNodes(client)))
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		shard, err := strconv.Atoi(args[0])
		if err != nil {
			return usageError(cmd, fmt.Errorf("%q is not a shard's number", args[0]))
		}
		if len(*to) == 0 {
			return usageError(cmd, errors.New("--to is required"))
		}
		if err := client.Move(cmd.Context(), shard, *to); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "shard %d is on %s\n", shard, strings.Join(*to, ","))
		return nil
	}
	return cmd
}

func printShards(w io.Writer, shards []admin.Shard) {
	fmt.Fprintln(w, "SHARD\tOWNER\tTERM\tREPLICAS\tREQUESTS/S\tNOTE")
	for _, s := range shards {
		note := ""
		switch placement := strings.Join(s.Placement, ","); {
		case s.Owner == "":
			note = "no owner; placed on " + placement
		case !s.Settled && !s.Placed:
			note = "moving to " + placement
		case len(s.Missing) > 0:
			note = "down or behind on " + strings.Join(s.Missing, ",")
		case len(s.Searching) > 0:
			note = "being searched for damage on " + strings.Join(s.Searching, ",")
		case len(s.Harmed) > 0:
			note = "lacks events on " + strings.Join(s.Harmed, ",") + " until the upgrade ends"
		case len(s.Seating) > 0:
			note = "the catalog waits for its member on " + strings.Join(s.Seating, ",")
		case s.SeatsLacking > 0:
			note = "the catalog is short of a seat"
		case s.Pinned:
			note = "placed by hand"
		}
		fmt.Fprintf(w, "%d\t%s\t%d\t%s\t%.0f\t%s\n", s.Shard, cmp.Or(s.Owner, "-"), s.Term, strings.Join(s.Replicas, ","), s.Load, note)
	}
}
