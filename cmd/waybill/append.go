package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newAppendCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:     "append KEY FIELD EVENT",
		Short:   "Append an event to a history",
		Long:    "Append adds EVENT to the end of a history, and prints its position, counted from 1.",
		Example: "  waybill append parcel/1Z9 history 'signed by the recipient'",
		Args:    exactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.write(cmd, args[0], client.Append(args[1], args[2]))
		},
	}
	flags.register(cmd)
	flags.registerExpiry(cmd)
	flags.registerWith(cmd)
	flags.registerThen(cmd)
	return cmd
}
