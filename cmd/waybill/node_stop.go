package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newMayStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "may-stop (NAME... | --zone ZONE)",
		Short: "Say whether some nodes can stop together now",
		Long: "Say whether some nodes can stop together now, as for a reboot. This changes nothing.\n\n" +
			"The exit status is 0 only if the cluster is healthy, every store has been searched for damage, no shard is moving,\n" +
			"and the other nodes are a majority of each shard and of the catalog, and at least half of all nodes.",
	}
	client := adminClient(cmd)
	var req admin.StopRequest
	cmd.Flags().StringVar(&req.Zone, "zone", "", "ask about all nodes of this `zone`")
	_ = cmd.Flags().SetAnnotation("zone", onlyTyped, nil) // On a node's machine, the variable has that node's own zone.
	wait := cmd.Flags().Bool("wait", false, "wait until the cluster is healthy and no shard is moving")
	cmd.ValidArgsFunction = completeNodes(client)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if req.Nodes = names; len(names) == 0 && req.Zone == "" {
			return usageError(cmd, errors.New("name at least one node, or a zone"))
		}
		names, err := client.MayStop(cmd.Context(), req, *wait)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: may stop now\n", strings.Join(names, ", "))
		}
		return err
	}
	return cmd
}

func newRemoveZoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove-zone ZONE",
		Short: "Rebuild the replicas of a zone that is lost for good, and remove its nodes",
		Long: "Rebuild the replicas of a zone that is lost for good, and remove its nodes. This returns when every shard has all its replicas.\n\n" +
			"Only the nodes that are down are removed, so new ones may join under the zone's name first.\n" +
			"Nothing is changed if the other nodes' disks lack the room.",
		Args: exactArgs(1),
	}
	client := adminClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		names, err := client.RemoveLostZone(cmd.Context(), args[0])
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: removed\n", strings.Join(names, ", "))
		}
		return err
	}
	return cmd
}
