package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// A cut of --follow rests on objects that were written up to a week before. Each cut confirms its own and its
// parent (archive.Series.Commit), and these checks go over the rest. If an image is missing or damaged, its shard starts again, and otherwise the whole series.

// A check runs again after least, or after rest times as long as it took, so that its share of the destination stays small.
type check struct {
	least, rest time.Duration
	// reads is false if it reads only the objects that the list shows to have been written again.
	reads bool
}

var (
	listing = check{least: 10 * time.Second, rest: 20}
	reading = check{least: time.Minute, rest: 200, reads: true}
)

func (t *taker) keepChecking(ctx context.Context, c check) error {
	for {
		began := time.Now()
		err := t.check(ctx, c.reads)
		pause := max(c.least, c.rest*time.Since(began))
		if err != nil {
			if t.note(fmt.Errorf("checking the backup: %w", err)); errors.Is(err, archive.ErrKey) {
				return err
			}
			pause = listing.least
		}
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

// check returns an error only if it could not find out.
func (t *taker) check(ctx context.Context, reads bool) error {
	t.mu.Lock()
	last, starts := t.last, t.starts
	t.mu.Unlock()
	if last.Name == "" {
		return nil
	}
	plan, err := t.series.PlanOf(ctx, last)
	needs := last.Needs
	if err == nil && reads {
		needs, err = t.readBack(ctx, plan)
	} else if err == nil {
		err = plan.Audit(ctx, &t.dates, t.noteDamaged)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.stuck = t.stuck && !reads
	switch {
	case t.starts != starts:
	case err == nil:
		t.unchecked = t.unchecked && !reads
	case t.dropping > needs:
		return errors.New("the cut was dropped while it was read")
	case errors.Is(err, archive.ErrBroken):
		t.spoilt = err
	default:
		t.stuck = t.stuck || reads
		return err
	}
	return nil
}

func (t *taker) noteDamaged(image *archive.Image, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.damaged = append(t.damaged, damagedImage{image, cause})
}

type damagedImage struct {
	*archive.Image
	cause error
}

// replaceDamaged has shards start again if their cuts still rest on a damaged image. It must run between passes.
func (t *taker) replaceDamaged() {
	var causes []error
	t.mu.Lock()
	for _, d := range t.damaged {
		if s := &t.shards[d.Shard]; d.Is(s.image) {
			s.breakOff()
			causes = append(causes, d.cause)
		}
	}
	t.damaged = nil
	t.mu.Unlock()
	if len(causes) > 0 {
		t.Say(fmt.Sprintf("starting again with new images of %d shards, because %v", len(causes), causes[0]))
	}
}

// startAgainIfSpoilt gives up all that the series holds as a base for new cuts. It must run between passes.
func (t *taker) startAgainIfSpoilt() {
	t.mu.Lock()
	cause := t.spoilt
	if cause != nil {
		t.starts++
		t.spoilt, t.unchecked, t.last, t.next.Log = nil, false, archive.Cut{}, nil
		t.next.LogBytes, t.stamps, t.mark, t.stuck = 0, nil, "", false
		for i := range t.shards {
			t.shards[i].breakOff()
		}
	}
	t.mu.Unlock()
	if cause != nil {
		t.Say(fmt.Sprintf("starting again with new images, because %v", cause))
	}
}
