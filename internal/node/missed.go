package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// A new disk knows only what is placed on it. A shard that is moving away may still have the
// node's earlier disk as a voter, and nothing refills that. So the owners are asked, once for each disk.

var errMissed = errors.New("a shard that is moving away may still count on this node's earlier disk: see `waybill shard list`")

// mayBeMissed reports whether the node may have had another disk, of which it has not yet asked.
func (n *Node) mayBeMissed() bool {
	nodes := n.catalog.Map().Nodes
	founded := slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.FoundingDisk == n.disks.Own().Disk })
	return !founded && !n.directory.NotMissed
}

// awaitOwners keeps the node from being ready while any owner counts on its earlier disk.
func (n *Node) awaitOwners(ctx context.Context) {
	for n.Ready() != errMissed {
		if !n.missed.Load() || sleep.For(ctx, timeout.Heartbeat) != nil {
			return
		}
	}
	self, _ := n.catalog.Map().NodeNamed(n.config.Catalog.Name)
	began := time.Now()
	// It has no entry for a shard whose owner has never answered. That holds the node up only for as long as an election may take.
	misses := map[int]bool{}
	for {
		seen := survey.Take(ctx, n.catalog, n.catalog.Map())
		missed := false
		for i, shard := range seen.Shards {
			if shard.Owner != 0 {
				misses[i] = seen.HasOtherDisk(i, self.ID, n.disks.Own().Disk)
			}
			missed = missed || misses[i]
		}
		allKnown := len(misses) == len(seen.Shards)
		n.missed.Store(missed || !allKnown && time.Since(began) < timeout.Longest)
		if allKnown && !missed {
			_ = n.directory.NoteNotMissed() // Otherwise the next start asks again.
			return
		}
		if sleep.For(ctx, surveyPeriod) != nil {
			return
		}
	}
}
