package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newDoWithoutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "do-without NAME... [--accept-loss]",
		Short: "Let rebooted nodes go on without the word of absent ones",
		Long: "After a reboot a node can't show that its disk has not gone back in time, so each of its replicas waits for all its peers.\n" +
			"This lets those that wait for the named nodes go on, now and for a few seconds.\n" +
			"If their disks are sound, nothing is lost. If one is an old copy,\n" +
			"or has undone its last writes, the acknowledged writes that only it and an absent node had are gone.\n" +
			"It refuses a node that is up, but is ignored, is cut off or takes no part. If that one is on a wrong disk, stop it first.\n" +
			"Without --anyway it also refuses one that remembers more of a waiting disk than that does,\n" +
			"and any node if a waiting disk is on another volume than before, as one from a snapshot is.\n" +
			"A node that gives no answer always takes --down, as it looks like one that is paused or cut off.\n\n" +
			"Without --accept-loss it only says who waits.",
		Args: someArgs("node"),
	}
	client := adminClient(cmd)
	cmd.ValidArgsFunction = completeNodes(client)
	// This brings back the shards that wait for a dead node. It is off because nothing can show that no write is lost.
	// Give it when the node will not be back soon enough, and no disk was put back: journal/old-disks.md.
	accept := cmd.Flags().Bool("accept-loss", false, "do it, and give up any write that only those nodes still have")
	_ = cmd.Flags().SetAnnotation("accept-loss", onlyTyped, nil) // It fails only for an unknown flag.
	// This ends the wait for a machine that gives no answer. It is off because that may only be paused, and alone have a write.
	// Give it once you have seen that it is down: journal/bugs/do-without-always-needs-anyway.md.
	down := cmd.Flags().Bool("down", false, "you know that the nodes are down, and not just paused or cut off")
	_ = cmd.Flags().SetAnnotation("down", onlyTyped, nil)
	// This ends the wait for a node that remembers more of a waiting disk. It is off because writes are then likely to be lost.
	// Give it if that node is from a copy, or its disk is gone: journal/bugs/do-without-gives-up-a-paused-witness.md.
	anyway := cmd.Flags().Bool("anyway", false, "as --down, and also if a node is likely to have writes that the waiting ones lack")
	_ = cmd.Flags().SetAnnotation("anyway", onlyTyped, nil)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		found, err := client.DoWithout(cmd.Context(), admin.DoWithoutRequest{Nodes: names, AcceptLoss: *accept, Down: *down, Anyway: *anyway})
		out, does := cmd.OutOrStdout(), "waits for"
		if *accept {
			does = "goes on without"
		}
		for _, w := range found {
			fmt.Fprintln(out, w.Node, does, w.For+inShards(w.Shards))
			if w.LikelyLoss {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s remembers more of the disk of %s than that does: unless it is from a copy of the cluster, acknowledged writes are likely to be lost\n", w.For, w.Node)
			}
		}
		switch {
		case err != nil:
			return err
		case len(found) == 0:
			fmt.Fprintf(out, "no node waits for %s\n", strings.Join(names, " or "))
		case !*accept:
			fmt.Fprintln(out, "Nothing was changed: give --accept-loss to let them go on")
		}
		return nil
	}
	return cmd
}

// inShards says in how many shards a node waits. It may wait in none: as a member of the catalog, or before it has a replica.
func inShards(n int) string {
	switch n {
	case 0:
		return ""
	case 1:
		return ", in 1 shard"
	}
	return fmt.Sprintf(", in %d shards", n)
}
