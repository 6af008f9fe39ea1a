package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newTrimCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:     "trim KEY FIELD BEFORE",
		Short:   "Drop a history's oldest events",
		Long:    "Trim drops the events below position BEFORE. The others keep their positions.",
		Example: "  waybill trim feed/delivered events 100",
		Args:    exactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			before, err := strconv.ParseUint(args[2], 10, 64)
			if err != nil {
				return fmt.Errorf("BEFORE must be a position, and is %q", args[2])
			}
			return flags.write(cmd, args[0], client.Trim(args[1], before))
		},
	}
	flags.register(cmd)
	flags.registerWith(cmd)
	flags.registerThen(cmd)
	return cmd
}
