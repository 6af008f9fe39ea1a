package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newCatalogCommand() *cobra.Command {
	return noun("catalog", "Suspend or rebuild the catalog", newCatalogSuspendCommand(), newCatalogRebuildCommand())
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
		Long: "Rebuild starts a new catalog on the node at --addr, from the newest map that any node has.\n" +
			"No data is touched. Run it on one node only, and not for a catalog that is merely cut off.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := client.RebuildCatalog(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "the catalog is up, and will grow back to its full size")
		return nil
	}
	return cmd
}
