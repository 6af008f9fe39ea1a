package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/backup"
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [--prefix PREFIX]",
		Short: "Print every record as a line of JSON",
		Long: "Export prints each record once, in no order, as /v1/record has it and with its key. A history appears as its length.\n" +
			"Each has every write that was acknowledged before the export began. It is no backup: it has no ids.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	prefix := cmd.Flags().String("prefix", "", "only the keys that start with this")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return backup.Export(cmd.Context(), client, *prefix, cmd.OutOrStdout(), sayTo(cmd))
	}
	return cmd
}
