package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// If most of a shard's disks are put back, the nodes can't tell. The backup can, as it has read further in that log.
// See journal/bugs/shard-goes-back-in-silence.md.

// keepUndone has the series keep its last cut, if the pass shows that shards have gone back. It must succeed before their cursors are given up.
func (p *pass) keepUndone(ctx context.Context) error {
	shards := slices.Clone(p.strayed)
	for shard, got := range p.got {
		if got.WentBack {
			shards = append(shards, shard)
		}
	}
	if shards = slices.Compact(slices.Sorted(slices.Values(shards))); len(shards) == 0 {
		return nil
	}
	t := p.taker
	t.mu.Lock()
	last := t.last
	t.mu.Unlock()
	lost := fmt.Sprintf("%d shards have gone back, and have lost any writes that they had acknowledged since: %v", len(shards), shards)
	if !t.Follow || last.Name == "" {
		t.Say(lost)
		return nil
	}
	if err := t.series.KeepUndone(ctx, last); err != nil {
		return err
	}
	t.Say(fmt.Sprintf("%s. The cut %s is from before that. Nothing is pruned beyond it until you delete %s", lost, archive.Describe(last.Time), t.series.UndonePath()))
	t.foundUndone.Store(true)
	return nil
}

// keepWarning tells the nodes of a history that they have lost, for as long as the series keeps it. They only remember that for a while.
func (t *taker) keepWarning(ctx context.Context) error {
	var told archive.Cut
	var toldAt time.Time
	for due := true; ; due = due || told.Time != 0 && time.Since(toldAt) > catalog.UndoneMemory/30 {
		if due = t.foundUndone.Swap(false) || due; due {
			if undone, err := t.series.Undone(ctx); err == nil {
				if undone.Time != 0 || told.Time != 0 {
					t.warnNodes(ctx, undone)
				}
				told, toldAt, due = undone, time.Now(), false
			}
		}
		if err := sleep.For(ctx, retryPause); err != nil {
			return err
		}
	}
}

func (t *taker) warnNodes(ctx context.Context, undone archive.Cut) {
	warning := admin.Undone{Cluster: t.series.Cluster}
	if undone.Time != 0 {
		warning.Cut = archive.Describe(undone.Time)
	}
	t.tellNodes(ctx, "backup/undone", warning)
}

// tellNodes needs no catalog.
func (t *taker) tellNodes(ctx context.Context, path string, request any) {
	var calls errgroup.Group
	calls.SetLimit(32)
	for addr := range maps.Values(t.cluster.view().Addrs) {
		calls.Go(func() error {
			return t.cluster.callNode(ctx, t.cluster.scheme+addr, "POST", path, timeout.Longest, request, new(struct{}))
		})
	}
	_ = calls.Wait() // A node that has missed it is told the next time.
}
