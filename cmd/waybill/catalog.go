package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newCatalogCommand() *cobra.Command {
	return noun("catalog", "Suspend or rebuild the catalog, or decide on a rival one", newCatalogSuspendCommand(), newCatalogRebuildCommand(), newCatalogDecideCommand())
}

func newCatalogSuspendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "suspend DURATION",
		Short: "Take the catalog down for a while, as a drill; 0s brings it back",
		Args:  exactArgs(1),
	}
	client := adminClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := time.ParseDuration(args[0])
		if err != nil {
			return usageError(cmd, fmt.Errorf("%q is not a duration, such as 90s or 5m", args[0]))
		}
		if err := client.SuspendCatalog(cmd.Context(), d); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "the catalog starts again in %v\n", d)
		return nil
	}
	return cmd
}

func newCatalogRebuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebuild",
		Short: "Start a new catalog, after most of its members have lost their disks",
		Long: "Rebuild starts a new catalog on the node at --addr, from the newest map that any node has, and moves the nodes to it.\n" +
			"No data is touched. Run it on one node only, and not for a catalog that is merely cut off.\n" +
			"A node that was away stays on its old catalog. Run this again, on a node whose catalog works, to move that node too.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	// This joins two catalogs that have both taken edits. It is off because the edits of one are lost.
	// Give it when you know which catalog to keep: journal/operator-moves-catalogs.md.
	accept := cmd.Flags().Bool("accept-loss", false, "move nodes to this working catalog even if it lacks edits of theirs")
	_ = cmd.Flags().SetAnnotation("accept-loss", onlyTyped, nil) // It fails only for an unknown flag.
	without := cmd.Flags().StringSlice("without", nil, "with --accept-loss, the stopped `nodes` that only the other catalog lists, and that hold no shard or are copies")
	_ = cmd.Flags().SetAnnotation("without", onlyTyped, nil)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		rebuild := client.RebuildCatalog
		if *accept {
			rebuild = func(ctx context.Context) error { return client.RebuildCatalogWithLoss(ctx, *without...) }
		}
		if err := rebuild(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "the catalog is up, and will grow back to its full size")
		return nil
	}
	return cmd
}

func newCatalogDecideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "decide real|rehearsal",
		Short: "Tell nodes that a rival map has stopped whether its recovery was real",
		Long: "A node stops serving if a peer shows it a recovery or a restore that its disk had no part in. Give --addr of such a node.\n" +
			"  real       The nodes set their data aside, keep it, and join the other side as empty nodes.\n" +
			"  rehearsal  They keep their own map, and serve again. Then start that peer on its real disk, or on an empty one.\n" +
			"Neither can be taken back. It holds for the nodes that wait at that moment: see `waybill status`.\n" +
			"If status says that the nodes' map has edits which the catalog lacks, rehearsal undoes those edits.",
		Args: exactArgs(1),
	}
	client := adminClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		then, known := map[string]string{"real": "set their data aside, and take the other map", "rehearsal": "kept their own map"}[args[0]]
		if !known {
			return usageError(cmd, fmt.Errorf("%q is neither real nor rehearsal", args[0]))
		}
		decided, err := client.Decide(cmd.Context(), admin.Decision{Real: args[0] == "real"})
		if err != nil {
			return err
		}
		if len(decided.Nodes) == 0 {
			fmt.Fprintln(cmd.OutOrStdout(), "the catalog takes edits again, and those of the copy are undone")
			return nil
		}
		fmt.Fprintln(cmd.OutOrStdout(), strings.Join(decided.Nodes, ", "), then)
		if len(decided.Silent) > 0 {
			return fmt.Errorf("the decision did not reach %s. If `waybill status` says that a node still waits, run this command on it", strings.Join(decided.Silent, ", "))
		}
		return nil
	}
	return cmd
}
