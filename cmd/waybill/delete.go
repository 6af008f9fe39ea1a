package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newDeleteCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:   "delete KEY FIELD",
		Short: "Remove a field",
		Long: "Delete removes a counter, a state, or a history with its events. A record that is left\n" +
			"with no field reads as never written.",
		Example: "  waybill delete parcel/1Z9 note",
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.write(cmd, args[0], client.Delete(args[1]))
		},
	}
	flags.register(cmd)
	flags.registerWith(cmd)
	flags.registerThen(cmd)
	return cmd
}
