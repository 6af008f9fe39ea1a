package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newOutcomeCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:   "outcome KEY --client CLIENT --seq SEQ",
		Short: "Look up what became of a write",
		Long:  "Outcome looks up what became of a write, also after the window. It changes nothing.",
		Args:  exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.settle(cmd, args[0], (*client.Client).Outcome)
		},
	}
	flags.register(cmd)
	cmd.PreRunE = flags.requireID
	return cmd
}
