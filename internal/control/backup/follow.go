package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// resume goes on from the series' last cut, so that a restart needs no new images.
func (t *taker) resume(ctx context.Context) error {
	cuts, err := t.series.Cuts(ctx)
	if err != nil || len(cuts) == 0 {
		return err
	}
	last := cuts[len(cuts)-1]
	// Stamps must not go back, whatever the cluster's clocks have done.
	t.stamp, t.resumed = max(t.stamp, last.Time), true
	plan, err := t.series.Plan(ctx, cuts, last.Time)
	if err == nil {
		t.dropping, t.next.KeptFrom = plan.Manifest.KeptFrom, plan.Manifest.KeptFrom
		t.logSize, err = plan.LogSize(ctx)
	}
	switch {
	case errors.Is(err, archive.ErrBroken):
		t.Say(fmt.Sprintf("starting again with new images, because %v", err))
		return nil
	case err != nil:
		return err
	}
	t.stamp, t.imagesAt, t.last, t.unchecked = last.Time, last.Needs, last, true
	t.next.Format = plan.Manifest.Format
	for i, image := range plan.Images {
		t.shards[i] = shardState{following: true, cursor: plan.Manifest.Cursors[i], reached: last.Time + 1, image: image}
	}
	return nil
}

// keepPruning drops what is older than Keep. It deletes what a manifest has already given up, so each turn prepares the next.
func (t *taker) keepPruning(ctx context.Context) error {
	var prunedAt time.Time
	for {
		t.mu.Lock()
		due := time.Since(prunedAt) >= min(max(t.Keep/10, t.Interval), time.Hour)
		// A destination that is full takes no manifest until something has gone.
		if t.refused {
			due = due || t.next.KeptFrom > t.dropping
			t.dropping = max(t.dropping, t.next.KeptFrom)
		}
		t.mu.Unlock()
		if due {
			t.prune(ctx)
			prunedAt = time.Now()
		}
		if err := sleep.For(ctx, min(t.Interval, retryPause)); err != nil {
			return err
		}
	}
}

func (t *taker) prune(ctx context.Context) {
	t.mu.Lock()
	dropping := t.dropping
	t.mu.Unlock()
	err := t.series.DropBefore(ctx, dropping)
	needs, failure := t.series.Needs(ctx, uint64(t.Keep.Microseconds()))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.next.KeptFrom = max(t.next.KeptFrom, needs)
	if err = errors.Join(err, failure); err != nil {
		t.trouble = fmt.Errorf("dropping old backups: %w", err)
	}
}

// keepTelling gives the cluster the last cut, for its metrics. Each time edits the catalog, so it is rare.
func (t *taker) keepTelling(ctx context.Context) error {
	const every = 30 * time.Second
	for told := uint64(0); ; {
		t.mu.Lock()
		cut := t.saved
		t.mu.Unlock()
		pause := retryPause
		if t.Follow && cut > told {
			t.tell(ctx, cut)
			told, pause = cut, every
		}
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

func (t *taker) tell(ctx context.Context, cut uint64) {
	limited, cancel := context.WithTimeout(ctx, 3*timeout.Longest)
	defer cancel()
	err := t.cluster.call(limited, "backup/saved", admin.Saved{Cluster: t.series.Cluster, Cut: cut}, new(admin.Edited))
	if err != nil && ctx.Err() == nil {
		t.Say(fmt.Sprintf("the cut is saved, but the cluster's metrics could not be told: %v", err))
	}
}
