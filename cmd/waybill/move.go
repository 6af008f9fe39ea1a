package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newMoveCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:     "move KEY FIELD FROM TO",
		Short:   "Move a state on to the next",
		Long:    "Move sets a state to TO if it is FROM. A state that was never set is ''.",
		Example: "  waybill move parcel/1Z9 state '' accepted\n  waybill move parcel/1Z9 state accepted delivered",
		Args:    exactArgs(4),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.write(cmd, args[0], client.Move(args[1], args[2], args[3]))
		},
	}
	flags.register(cmd)
	flags.registerExpiry(cmd)
	flags.registerWith(cmd)
	flags.registerThen(cmd)
	return cmd
}
