package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/node"
)

func newSalvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage DIR/set-aside-N-of-CLUSTER",
		Short: "Have a stopped node go on from data that it has set aside",
		Long: "Salvage makes a copy of that folder the node's data, and sets its present data aside in turn.\n" +
			"It is for shards that have lost their majority, before `waybill shard recover`. The folder stays as it is.\n" +
			"It refuses if the node has been given replicas since, as those are likely to be newer.",
		Args: exactArgs(1),
	}
	// This brings back data whose log has lost its end. It is off because acknowledged writes are lost, with no
	// further question, if two of a shard's three nodes come back so. Give it when the other disks are no better: journal/last-copies.md.
	accept := cmd.Flags().Bool("accept-loss", false, "go on even if the log can be read only in part, or the data is old")
	_ = cmd.Flags().SetAnnotation("accept-loss", onlyTyped, nil) // It fails only for an unknown flag.
	// This salvages a node that has been given replicas since. It is off because those may be the last copies of later writes.
	// Give it once their shards serve without this node: journal/bugs/salvage-replaces-newer-data.md.
	replace := cmd.Flags().Bool("replace-newer", false, "go on even if the node has replicas, and set those aside")
	_ = cmd.Flags().SetAnnotation("replace-newer", onlyTyped, nil) // It fails only for an unknown flag.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
		got, err := node.Salvage(args[0], *accept, *replace, logger)
		if errors.Is(err, node.ErrLogCut) {
			return fmt.Errorf("%s: %w. Nothing was changed: give --accept-loss to take the rest", args[0], err)
		} else if errors.As(err, new(node.HoldsReplicas)) {
			return fmt.Errorf("%s: %w. Nothing was changed. Start the node again, and see what `waybill shard recover` would lose. "+
				"Give --replace-newer only if a shard needs this folder, and the node's present shards serve without it", args[0], err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		log := "the whole log"
		if got.LogCut {
			log = "the log up to its damage"
		}
		fmt.Fprintf(cmd.OutOrStdout(), "brought back %d replicas, %d of them damaged, and %s. Start the node, and see `waybill status`\n",
			got.Replicas, got.Damaged, log)
		if got.Displaced {
			fmt.Fprintln(cmd.OutOrStdout(), "the data that the node had is now in the folder with the highest number, and stays until you delete it")
		}
		return nil
	}
	return cmd
}
