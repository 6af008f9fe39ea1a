package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newNodeCommand() *cobra.Command {
	return noun("node", "List, drain and remove nodes",
		showAs(&cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the nodes"}, (*admin.Client).Nodes, printNodes),
		nodeVerb("drain", "Move everything off nodes, and wait until they hold nothing", "drained", (*admin.Client).Drain),
		nodeVerb("undrain", "Let drained nodes take replicas again", "back in use", (*admin.Client).Undrain),
		nodeVerb("remove", "Drain nodes, dead or alive, and take them out of the cluster", "removed", (*admin.Client).Remove),
		newRemoveZoneCommand(),
		newMayStopCommand(),
		newDoWithoutCommand(),
	)
}

func nodeVerb(verb, short, done string, do func(*admin.Client, context.Context, ...string) error) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NAME...", Short: short, Args: someArgs("node")}
	client := adminClient(cmd)
	cmd.ValidArgsFunction = completeNodes(client)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if err := do(client, cmd.Context(), names...); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", strings.Join(names, ", "), done)
		return nil
	}
	return cmd
}

func printNodes(w io.Writer, nodes []admin.Node) {
	fmt.Fprintln(w, "NAME\tZONE\tADDRESS\tSTATE\tREPLICAS\tOWNED\tREQUESTS/S\tVERSION\tCATALOG")
	for _, n := range nodes {
		replicas, seat := n.Replicas, ""
		if !n.Up {
			replicas = n.Shards
		}
		if n.Catalog {
			seat = "member"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%.0f\t%s\t%s\n", n.Name, n.Zone, n.Addr, nodeState(n), replicas, n.Owned, n.Load, n.Version, seat)
	}
	for _, n := range nodes {
		if n.Reason != "" {
			fmt.Fprintf(w, "%s: %s\n", n.Name, n.Reason)
		}
	}
}

func nodeState(n admin.Node) string {
	state := "ready"
	if !n.Up {
		state = "down"
	} else if !n.Ready {
		state = "not ready"
	}
	switch {
	case n.Draining && n.Empty:
		return state + ", drained"
	case n.Draining:
		return state + ", draining"
	}
	return state
}
