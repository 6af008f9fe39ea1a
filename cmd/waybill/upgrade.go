package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Start to use the newest format, once every node runs the new program",
		Long: "Until this is run, nodes write and send only what the old program reads, so each can go back.\n" +
			"After it, features that need the new format work, and the old program no longer starts.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		format, err := client.Finalize(cmd.Context())
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "every node uses format %d\n", format)
		return nil
	}
	return noun("upgrade", "Finish a rolling upgrade", cmd)
}
