package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/table"
)

const (
	scrubBytesPerSecond = 8 << 20
	scrubBurst          = 256 << 10
	// scrubSaving is how much is checked between two commits that only save how far the scrub has got.
	scrubSaving = 256 << 20
	scrubPause  = 24 * time.Hour
)

// scrubbing is how far the scrub has got.
type scrubbing struct {
	// calm is set once the first scrub has ended. That one hurries, as far as Config.Pace lets it, since the node is not ready meanwhile.
	calm atomic.Bool
	// unchecked is the size of the tables that the present scrub has yet to read.
	unchecked atomic.Uint64
	// reached is the id of the segment that was checked last. Commits save it, and the next scrub begins behind it.
	reached atomic.Uint64
}

// Checked reports whether the store has searched all the tables that it opened with, and found no damage.
// The search of an older layout is its conversion.
func (s *Store) Checked() bool {
	return s.scrubbing.calm.Load() && s.old.segments.Load() == 0 && s.failure.check() == nil
}

// keepScrubbing checks every table at once and then now and again, until ctx
// ends. Most tables are seldom merged and followers never read, so damage
// could otherwise lie unseen until the other replicas were gone too.
func (s *Store) keepScrubbing(ctx context.Context) {
	throttle := newThrottle(ctx, s.pace, &s.scrubbing.calm)
	for {
		err := s.scrub(throttle)
		if ctx.Err() != nil {
			return
		}
		s.failure.report(err)
		s.scrubbing.calm.Store(true)
		if sleep.For(ctx, scrubPause) != nil {
			return
		}
	}
}

// scrub checks the present segments, in the order of their ids and round from where the last scrub stopped.
func (s *Store) scrub(throttle *throttle) error {
	segments, from := s.current().all(), s.scrubbing.reached.Load()+1
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.id-from, b.id-from) })
	unchecked, unsaved := fileSize(segments...), uint64(0)
	for _, next := range segments {
		s.scrubbing.unchecked.Store(unchecked)
		if err := s.scrubSegment(next, throttle); err != nil {
			return err
		}
		s.scrubbing.reached.Store(next.id)
		if unchecked, unsaved = unchecked-fileSize(next), unsaved+fileSize(next); unsaved >= scrubSaving {
			if err := s.exclusively(func() error { return s.commit(&edit{}) }); err != nil {
				return err
			}
			unsaved = 0
		}
	}
	s.scrubbing.unchecked.Store(0)
	return nil
}

func (s *Store) scrubSegment(checked *segment, throttle *throttle) error {
	if !checked.holdUnlessGone() {
		return nil // A merge has read it.
	}
	defer s.release([]*segment{checked})
	for _, t := range checked.tables() {
		err := checkTable(t, throttle, func(damage *table.Damage) bool { return s.harmless(damage) })
		if err != nil {
			return s.blame(err)
		}
	}
	return nil
}

// checkTable reads all of a table from the disk. It goes on past the damage that passes accepts.
func checkTable(t *table.Table, throttle *throttle, passes func(*table.Damage) bool) error {
	for offset := int64(0); offset < t.Size; {
		next, err := t.Check(offset, scrubBurst)
		if damage, ok := errors.AsType[*table.Damage](err); err != nil && (!ok || !passes(damage)) {
			return err
		}
		if err := throttle.read(int(next - offset)); err != nil {
			return err
		}
		offset = next
	}
	return nil
}

// throttle has the scrub rest after each scrubBurst. A nil one never does.
type throttle struct {
	ctx  context.Context
	pace func(context.Context, time.Duration) error
	calm *atomic.Bool

	// unpaid bytes have been read since the last rest ended.
	unpaid int
	since  time.Time
}

func newThrottle(ctx context.Context, pace func(context.Context, time.Duration) error, calm *atomic.Bool) *throttle {
	return &throttle{ctx: ctx, pace: pace, calm: calm, since: time.Now()}
}

func (t *throttle) read(size int) error {
	if t == nil {
		return nil
	}
	if t.unpaid += size; t.unpaid < scrubBurst {
		return t.ctx.Err()
	}
	defer func() { t.unpaid, t.since = 0, time.Now() }()
	if t.calm.Load() {
		return sleep.For(t.ctx, time.Second*time.Duration(t.unpaid)/scrubBytesPerSecond)
	}
	if t.pace == nil {
		return t.ctx.Err()
	}
	return t.pace(t.ctx, time.Since(t.since))
}
