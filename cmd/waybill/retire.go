package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire CLUSTER [--undo]",
		Short: "Close a cluster to clients, as a restored one is to take its place",
		Long: "Retire has every node answer UNKNOWN from now on, also after a restart. The data stays, and can still be backed up.\n" +
			"CLUSTER is the id that `waybill status` shows.",
		Args: exactArgs(1),
	}
	client := adminClient(cmd)
	undo := cmd.Flags().Bool("undo", false, "serve again, which is safe only if no restored cluster has had clients")
	_ = cmd.Flags().SetAnnotation("undo", onlyTyped, nil) // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := client.Retire(cmd.Context(), admin.RetireRequest{Cluster: args[0], Retired: !*undo}); err != nil {
			return err
		}
		if *undo {
			fmt.Fprintf(cmd.OutOrStdout(), "cluster %s is open again\n", args[0])
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "cluster %s is retired, and no node serves clients\n", args[0])
		}
		return nil
	}
	return cmd
}
