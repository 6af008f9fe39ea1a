package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// A cut is saved if all that it needs is there at its full size, and was written or read back whole by this run.
// The destination keeps how far a reading has got and what it has found, so no restart keeps damage from being found.

// bookmarkEvery is how much reading a restart can cost.
const bookmarkEvery = 10 * time.Second

// readBack ends the reading that was interrupted, if any, and then reads a plan. With an error, it returns what the plan at fault needs.
func (t *taker) readBack(ctx context.Context, latest *archive.Plan) (needs uint64, err error) {
	bookmark, err := t.series.Bookmark(ctx)
	if err != nil {
		return latest.Needs(), err
	}
	plans := []*archive.Plan{latest}
	if interrupted, err := latest.Interrupted(ctx, bookmark); err != nil {
		return latest.Needs(), err
	} else if interrupted != nil {
		plans = []*archive.Plan{interrupted, latest}
	}

	kept, keptAt := *bookmark, time.Now()
	keep := func() {
		// A destination that is full must still be read.
		if err := t.series.PutBookmark(ctx, bookmark); err != nil {
			t.note(fmt.Errorf("noting how far the backup has been read back: %w", err))
		}
		kept, keptAt = *bookmark, time.Now()
	}
	moved := func() {
		t.mu.Lock()
		t.stuck = false
		t.mu.Unlock()
		if time.Since(keptAt) >= bookmarkEvery || !slices.Equal(bookmark.Damaged, kept.Damaged) {
			keep()
		}
	}
	for _, plan := range plans {
		if needs, err = plan.Needs(), plan.ReadBack(ctx, bookmark, moved, t.noteDamaged); err != nil {
			break
		}
	}
	if (bookmark.Cut != "" || kept.Cut != "") && ctx.Err() == nil {
		keep()
	}
	return needs, err
}
