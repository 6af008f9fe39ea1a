package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// takeOver is resume, but a worker that has stood by waits for its destination, as the last leader would have.
func (t *taker) takeOver(ctx context.Context) error {
	for {
		err := t.resume(ctx)
		if err == nil || t.mark == "" || t.note(err) {
			return err
		}
		if err := sleep.For(ctx, retryPause); err != nil {
			return err
		}
	}
}

// resume has this worker lead. One that follows goes on from the series' last cut, so that it needs no new images.
func (t *taker) resume(ctx context.Context) (err error) {
	var cuts []archive.Cut
	var last archive.Cut
	var plan *archive.Plan
	if t.Follow {
		cuts, err = t.series.Cuts(ctx)
	}
	if len(cuts) > 0 {
		last = cuts[len(cuts)-1]
		plan, err = t.series.PlanOf(ctx, last)
	}
	if errors.Is(err, archive.ErrBroken) {
		t.Say(fmt.Sprintf("starting again with new images, because %v", err))
	} else if err != nil {
		return err
	}
	now := t.cluster.view().Now
	t.mu.Lock()
	defer t.mu.Unlock()
	// Stamps must not go back, whatever the cluster's clocks have done.
	t.stamp, t.latestCut = max(t.stamp, now, last.Time), last.Time
	t.leads, t.mark, t.proven = true, "", t.proven || len(cuts) > 0
	if plan == nil {
		return nil
	}
	m := plan.Manifest
	t.stamp, t.stamps, t.last, t.unchecked, t.dropping = last.Time, plan.Stamps(), last, true, m.KeptFrom
	// Two leaders may each have made a cut of one time. That stamp does not say which of them an image was begun after.
	for i := 1; i < len(cuts); i++ {
		if twice := cuts[i].Time; twice == cuts[i-1].Time {
			t.stamps = slices.DeleteFunc(t.stamps, func(stamp uint64) bool { return stamp == twice })
		}
	}
	t.next.Format, t.next.KeptFrom, t.next.LogTotal, t.next.Leaps = m.Format, m.KeptFrom, m.LogTotal, m.Leaps
	logged := make([]int64, len(t.shards))
	copy(logged, m.Logged)
	for i, image := range plan.Images {
		t.shards[i] = shardState{following: true, cursor: m.Cursors[i], reached: last.Time + 1, image: image, logged: logged[i]}
	}
	return nil
}

// prunePeriod is such that two turns, and the time for which outcomes keep an erased record's text, are within the manual's two hours.
func prunePeriod(keep, interval time.Duration) time.Duration {
	return min(max(keep/10, interval), 40*time.Minute)
}

// keepPruning drops what is older than Keep. It deletes what a manifest has already given up, so each turn prepares the next.
func (t *taker) keepPruning(ctx context.Context) error {
	var prunedAt time.Time
	for {
		t.mu.Lock()
		due := time.Since(prunedAt) >= prunePeriod(t.Keep, t.Interval)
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
		if cut > told {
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
