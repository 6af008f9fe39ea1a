package node

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// A new disk knows only what is placed on it. A shard that is moving away may still have the
// node's earlier disk as a voter, and nothing refills that. So the owners are asked, once for each disk.

var errMissed = errors.New("a shard that is moving away, or has no owner, may still count on this node's earlier disk: see `waybill shard list`")

// mayBeMissed reports whether the node may have had another disk, of which it has not yet asked.
func (n *Node) mayBeMissed() bool {
	nodes := n.catalog.Map().Nodes
	founded := slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.FoundingDisk == n.disks.Own().Disk })
	return !founded && !n.directory.NotMissed
}

// awaitOwners keeps the node from being ready until every owner has shown that it does not count on an earlier disk.
func (n *Node) awaitOwners(ctx context.Context) {
	first := n.catalog.Map()
	for n.Ready() != errMissed {
		if !n.missed.Load() || sleep.For(ctx, timeout.Heartbeat) != nil {
			return
		}
	}
	self, _ := n.catalog.Map().NodeNamed(n.config.Catalog.Name)
	// A shard without an owner can't say whom it counts on.
	cleared := map[int]bool{}
	for {
		seen := survey.Take(ctx, n.catalog, n.catalog.Map())
		for i, shard := range seen.Shards {
			// The earlier disk may have been removed for a refill that a move has since called off.
			placed := seen.Map.Placements[i].Nodes
			leftShort := slices.Contains(first.Placements[i].Nodes, self.ID) && !slices.Contains(placed, self.ID) && len(shard.Voters) < len(placed)
			if shard.Owner != 0 && !leftShort && !seen.HasOtherDisk(i, self.ID, n.disks.Own().Disk) {
				cleared[i] = true
			}
		}
		if len(cleared) == len(seen.Shards) {
			n.missed.Store(false)
			_ = n.directory.NoteNotMissed() // Otherwise the next start asks again.
			return
		}
		if sleep.For(ctx, surveyPeriod) != nil {
			return
		}
	}
}
