package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newAddCommand() *cobra.Command {
	var flags writeFlags
	var least, most int64
	cmd := &cobra.Command{
		Use:     "add KEY FIELD AMOUNT",
		Short:   "Add to a counter",
		Long:    "Add adds AMOUNT to a counter, which starts at 0, and prints the new total.",
		Example: "  waybill add parcel/1Z9 cod_cents 4000\n  waybill add --min 0 truck/7 bags -- -1",
		Args:    exactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			amount, err := strconv.ParseInt(args[2], 10, 64)
			if err != nil {
				return fmt.Errorf("AMOUNT must be a whole number that fits 64 bits, and is %q", args[2])
			}
			op := client.Add(args[1], amount)
			if cmd.Flags().Changed("min") {
				op.GetAdd().Min = &least
			}
			if cmd.Flags().Changed("max") {
				op.GetAdd().Max = &most
			}
			return flags.write(cmd, args[0], op)
		},
	}
	flags.register(cmd)
	flags.registerExpiry(cmd)
	flags.registerWith(cmd)
	flags.registerThen(cmd)
	cmd.Flags().Int64Var(&least, "min", 0, "do not apply if the total would be less")
	cmd.Flags().Int64Var(&most, "max", 0, "do not apply if the total would be more")
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if strings.Contains(err.Error(), "unknown shorthand flag") {
			err = fmt.Errorf("%w: a negative AMOUNT comes last, after --", err)
		}
		return usageError(cmd, err)
	})
	return cmd
}
