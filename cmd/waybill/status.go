package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Say how the cluster is doing"}
	return showAs(cmd, (*admin.Client).Status, printStatus)
}

func printStatus(w io.Writer, s admin.Status) {
	fmt.Fprintf(w, "cluster\t%s, map revision %d\n", s.Cluster, s.Revision)
	fmt.Fprintf(w, "settings\t%d replicas, window %s, outcomes kept %s\n", s.Replicas, s.Window, s.KeepOutcomes)
	fmt.Fprintf(w, "nodes\t%d: %d up, %d ready\n", s.Nodes, s.NodesUp, s.NodesReady)
	fmt.Fprintf(w, "shards\t%d: %d owned, %d moving, %d short of a replica\n", s.Shards, s.ShardsOwned, s.ShardsMoving, s.ShardsDegraded)
	fmt.Fprintf(w, "load\t%.0f requests/s\n", s.Load)
	switch c := s.Catalog; {
	case c.Up:
		fmt.Fprintf(w, "catalog\tup on %s, balancer %s\n", strings.Join(c.Voters, ","), cmp.Or(c.Balancer, "being elected"))
	case c.Starting:
		fmt.Fprintf(w, "catalog\tstarting on %s\n", strings.Join(c.Seats, ","))
	default:
		fmt.Fprintf(w, "catalog\tDOWN (seats: %s). Writes and failover go on; joins and new moves wait.\n", strings.Join(c.Seats, ","))
	}
}
