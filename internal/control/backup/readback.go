package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// A cut is saved if all that it needs is there at its full size, and no reading has found any of it damaged.
// The destination keeps how far a reading has got and what it has found, so a restart changes neither.

const (
	// firstLook is how long a start reads back, unless it ends sooner, before it calls cuts
	// saved. To wait for terabytes would take a day, with an alarm that the backup has stopped.
	firstLook = time.Minute
	// bookmarkEvery is how much reading a restart can cost. It is well within firstLook, so a run that calls cuts saved has got further.
	bookmarkEvery = 10 * time.Second
)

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

	began := time.Now()
	kept, keptAt := *bookmark, began
	keep := func() {
		// A destination that is full must still be read.
		if err := t.series.PutBookmark(ctx, bookmark); err != nil {
			t.note(fmt.Errorf("noting how far the backup has been read back: %w", err))
		}
		kept, keptAt = *bookmark, time.Now()
	}
	moved := func() {
		if time.Since(keptAt) >= bookmarkEvery || !slices.Equal(bookmark.Damaged, kept.Damaged) {
			keep()
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.unchecked = t.unchecked && (!t.listed || time.Since(began) < firstLook)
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
