package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newSetCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:     "set KEY FIELD TO",
		Short:   "Set a state, whatever it was",
		Long:    "Set is move without the condition.",
		Example: "  waybill set parcel/1Z9 state lost",
		Args:    exactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.write(cmd, args[0], client.Set(args[1], args[2]))
		},
	}
	flags.register(cmd)
	flags.registerWith(cmd)
	flags.registerThen(cmd)
	return cmd
}
