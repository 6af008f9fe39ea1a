package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newCancelCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:   "cancel KEY --client CLIENT --seq SEQ",
		Short: "Settle a write whose outcome is unknown",
		Long: "Cancel prints the result of a write that has applied, and undoes nothing.\n" +
			"If the write has not applied, cancel makes sure that it never will.",
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.settle(cmd, args[0], (*client.Client).Cancel)
		},
	}
	flags.register(cmd)
	cmd.PreRunE = flags.requireID
	return cmd
}
