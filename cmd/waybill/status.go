package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/diagnosis"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say how the cluster is doing",
		Long: "Say how the cluster is doing: its health, its busiest keys and clients, where writes wait, and how full the disks are.\n\n" +
			"The exit status is 0 if it is healthy, 2 if every shard serves but something is down or not ready,\n" +
			"3 if some shard does not serve, and 1 if the node could not say.",
	}
	var health admin.Health
	showAs(cmd, func(client *admin.Client, ctx context.Context) (diagnosedStatus, error) {
		status, err := getStatus(ctx, client)
		health = status.Health
		return status, err
	}, printStatus)
	cmd.PostRunE = func(*cobra.Command, []string) error {
		if status := exitStatuses[health]; status != 0 {
			return &exitError{status, errReported}
		}
		return nil
	}
	return cmd
}

var exitStatuses = map[admin.Health]int{admin.Degraded: 2, admin.Unavailable: 3}

type diagnosedStatus struct {
	admin.Status
	Diagnosis      diagnosis.Diagnosis `json:"diagnosis,omitzero"`
	DiagnosisError string              `json:"diagnosis_error,omitempty"`
}

// getStatus asks for both at once, as each waits for a silent node. The cluster's health does not depend on the diagnosis.
func getStatus(ctx context.Context, client *admin.Client) (s diagnosedStatus, err error) {
	var diagnosing sync.WaitGroup
	second := *client
	diagnosing.Go(func() {
		var err error
		if s.Diagnosis, err = second.Diagnosis(ctx); err != nil {
			s.DiagnosisError = err.Error()
		}
	})
	s.Status, err = client.Status(ctx)
	diagnosing.Wait()
	return s, err
}

func printStatus(w io.Writer, s diagnosedStatus) {
	fmt.Fprintf(w, "cluster\t%s, map revision %d\n", s.Cluster, s.Revision)
	fmt.Fprintf(w, "settings\t%d replicas, window %s, outcomes kept %s\n", s.Replicas, s.Window, s.KeepOutcomes)
	if s.OwnerZones != "" {
		fmt.Fprintf(w, "zones\towners keep to %s\n", s.OwnerZones)
	}
	if s.Required > s.Format {
		fmt.Fprintf(w, "format\t%d; no node can go back any more, and `waybill upgrade finalize` must still raise it to %d\n", s.Format, s.Required)
	} else if s.Readable > s.Format {
		fmt.Fprintf(w, "format\t%d; `waybill upgrade finalize` would raise it to %d\n", s.Format, s.Readable)
	}
	fmt.Fprintf(w, "nodes\t%d: %d up, %d ready\n", s.Nodes, s.NodesUp, s.NodesReady)
	fmt.Fprintf(w, "shards\t%d: %d owned, %d moving, %d short of a replica\n", s.Shards, s.ShardsOwned, s.ShardsMoving, s.ShardsDegraded)
	if s.ShardsLent > 0 {
		fmt.Fprintf(w, "owners\t%d shards are not with their preferred owners\n", s.ShardsLent)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Harmed)) {
		fmt.Fprintf(w, "harmed\t%d shards lack events on %s, and are mended once their other nodes are upgraded. Replace no disk until then\n", s.Harmed[name], name)
	}
	for _, zone := range slices.Sorted(maps.Keys(s.OnOneZone)) {
		const named = 10
		shards := s.OnOneZone[zone]
		fmt.Fprintf(w, "at risk\tthe loss of zone %s would stop %d shards, such as %v\n", zone, len(shards), shards[:min(len(shards), named)])
	}
	fmt.Fprintf(w, "load\t%.0f requests/s\n", s.Load)
	if printDiagnosis(w, s.Diagnosis); s.DiagnosisError != "" {
		fmt.Fprintf(w, "unknown\tthe load, waits and disks: %s\n", s.DiagnosisError)
	}
	if l := s.LongLog; l.Bytes > 0 {
		fmt.Fprintf(w, "long log\treaches back %v of %s, and takes up to %s a node\n", time.Duration(l.Reach)*time.Second, s.KeepLog, humanize.Bytes(l.Bytes))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Copies)) {
		fmt.Fprintf(w, "copies\tto %s: %s\n", name, describeCopies(s.Copies[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Slow)) {
		fmt.Fprintf(w, "slow\t%s has given its shards away: %s\n", name, s.Slow[name])
	}
	for _, name := range slices.Sorted(maps.Keys(s.WantMemory)) {
		fmt.Fprintf(w, "memory\t%s has too little for its filters and indexes: give it --memory %dMiB\n", name, s.WantMemory[name]>>20)
	}
	if f := s.FollowUps; f.Queued+f.Refused > 0 {
		fmt.Fprintf(w, "follow-ups\t%d queued, the oldest for %.1f s; %d refused\n", f.Queued, f.Lag, f.Refused)
	}
	if locks := s.FollowUps.Locks; len(locks) > 0 {
		fmt.Fprintf(w, "locks\t%s\n", describeLocks(locks))
	}
	if s.TrustsDisks {
		fmt.Fprintln(w, "disks\ttrusted: a machine that reboots waits for no peer. Never put a disk back")
	} else if k := s.Keepers; k.Count > 0 && k.CoverAReboot() {
		fmt.Fprintf(w, "keepers\t%d: %d up\n", k.Count, k.Up)
	} else if k.Count > 0 {
		fmt.Fprintf(w, "keepers\t%d: %d up. A machine that reboots now may wait for any peer that is down\n", k.Count, k.Up)
	}
	switch c := s.Catalog; {
	case c.Up:
		fmt.Fprintf(w, "catalog\tup on %s, balancer %s\n", strings.Join(c.Voters, ","), cmp.Or(c.Balancer, "being elected"))
	case c.Starting:
		fmt.Fprintf(w, "catalog\tstarting on %s\n", strings.Join(c.Seats, ","))
	default:
		fmt.Fprintf(w, "catalog\tDOWN (seats: %s). Joins and new moves wait.\n", strings.Join(c.Seats, ","))
	}
	if s.Health == admin.Healthy {
		fmt.Fprintln(w, "health\thealthy")
	} else {
		fmt.Fprintf(w, "health\t%s: %s\n", strings.ToUpper(string(s.Health)), strings.Join(s.Problems, "; "))
	}
}

func describeCopies(c cluster.Copies) string {
	text := fmt.Sprintf("%d shards to go, %s sent, about %s left", c.Shards, humanize.Bytes(c.Sent), humanize.Bytes(c.Left))
	if c.Rate == 0 {
		return text + "; none is moving"
	}
	const longest = 1e8
	return fmt.Sprintf("%s: %v at %s/s", text, time.Duration(min(math.Ceil(c.SecondsLeft), longest))*time.Second, humanize.Bytes(uint64(c.Rate)))
}

// describeLocks names the shards of the first few. The JSON has them all.
func describeLocks(locks []cluster.StuckLocks) string {
	const most = 5
	var named []string
	total := 0
	for i, l := range locks {
		if total += l.Count; i < most {
			named = append(named, fmt.Sprintf("%d in shard %d for shard %d", l.Count, l.Shard, l.Home))
		} else if i == most {
			named = append(named, "and more")
		}
	}
	return fmt.Sprintf("%d records stay locked for writes whose shards do not answer: %s", total, strings.Join(named, ", "))
}
