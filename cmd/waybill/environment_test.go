package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestNoVariableAcceptsALoss(t *testing.T) {
	t.Setenv("WAYBILL_ACCEPT_LOSS", "true")
	t.Setenv("WAYBILL_ANYWAY", "true")
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		require.NoError(t, readEnvironment(cmd, nil))
		require.False(t, cmd.Flags().Changed("accept-loss") || cmd.Flags().Changed("anyway"), cmd.CommandPath())
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(newRootCommand())
}
