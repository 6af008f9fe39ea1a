package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster, of the nodes that were started with --founders",
		Long: "Init founds a new cluster, and returns when it serves. Run it once, against any founder.\n" +
			"It waits a minute for founders that are still starting.\n\n" +
			"It changes nothing if the cluster exists, and refuses if a founder holds data of an earlier one.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		founding, err := client.Init(cmd.Context())
		if err != nil {
			return err
		}
		if !founding.New {
			fmt.Fprintf(cmd.OutOrStdout(), "cluster %s is already founded; nothing was changed\n", founding.Cluster)
			return nil
		}
		fmt.Fprintf(cmd.OutOrStdout(), "founded cluster %s\n", founding.Cluster)
		if err := client.AwaitReady(cmd.Context()); err != nil {
			return err
		}
		// Lines of progress are rationed, so the last one shown may say that something is still missing.
		fmt.Fprintln(cmd.ErrOrStderr(), "the cluster serves")
		return nil
	}
	return cmd
}
