package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newShardFenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fence --was-ahead DURATION",
		Short: "Let ids without a lineage in again, after a restore or a recovery",
		Long: "Only its seq shows that such an id is new. If a restore or a recovery had only wall clocks to fence the old ones by, they all wait.\n" +
			"Say how far the lost nodes' time may have been ahead of this cluster's: 0s if all clocks were right. That can't be changed later.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	var req admin.VouchRequest
	wasAheadFlag(cmd, &req.WasAhead)
	_ = cmd.MarkFlagRequired("was-ahead") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := client.Vouch(cmd.Context(), req); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "no fence awaits an operator now")
		return nil
	}
	return cmd
}
