package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/table"
)

const (
	scrubBytesPerSecond = 8 << 20
	// The first scrub has so many reads in flight, each of scrubBurst to largestBurst bytes. It makes them as large
	// as the disk returns in about burstTime, as a client's read or a sync of the log may have to wait for them.
	scrubReaders             = 4
	scrubBurst, largestBurst = 256 << 10, 2 << 20
	burstTime                = 4 * time.Millisecond
	// scrubSaving is how much a reader checks between two commits that only save how far the scrub has got.
	scrubSaving = 4 << 30
	scrubPause  = 24 * time.Hour
)

// scrubbing is how far the scrub has got.
type scrubbing struct {
	// calm is set once the first scrub has ended. That one hurries, as far as Config.Pace lets it, since the node is not ready meanwhile.
	calm atomic.Bool
	// first ends with that scrub, or when the store is closed.
	first sync.WaitGroup
	// unchecked is the size of the tables that the present scrub has yet to read.
	unchecked atomic.Uint64
	// reached is the id of the segment that was checked last. Commits save it, and the next scrub begins behind it.
	reached atomic.Uint64
}

// Checked reports whether the store has searched all the tables that it opened with, has followed all their pointers, and found no damage.
// The search of an older layout is its conversion.
func (s *Store) Checked() bool {
	return s.scrubbing.calm.Load() && s.old.segments.Load() == 0 && s.failure.check() == nil
}

// AwaitScrub waits for the end of the first scrub, and returns the store's failure, if any.
func (s *Store) AwaitScrub() error {
	s.scrubbing.first.Wait()
	return s.failure.check()
}

// keepScrubbing checks every table and every pointer at once and then now and again, until ctx
// ends. Most tables are seldom merged and followers never read, so damage
// could otherwise lie unseen until the other replicas were gone too.
func (s *Store) keepScrubbing(ctx context.Context) {
	endFirst := sync.OnceFunc(s.scrubbing.first.Done)
	defer endFirst()
	for readers := scrubReaders; ; readers = 1 {
		err := s.scrub(readers, func() *throttle { return newThrottle(ctx, s.paceAs(scrubReaders), &s.scrubbing.calm) })
		if err == nil {
			err = s.searchForHoles(readers, func() *throttle { return newThrottle(ctx, s.paceAs(1), &s.scrubbing.calm) })
		}
		if ctx.Err() != nil {
			return
		}
		s.failure.report(err)
		s.scrubbing.calm.Store(true)
		endFirst()
		if sleep.For(ctx, scrubPause) != nil {
			return
		}
	}
}

// paceAs counts so many readers together as one busy processor. Those that only test checksums mostly wait for the disk.
func (s *Store) paceAs(readers time.Duration) func(context.Context, time.Duration) error {
	return func(ctx context.Context, took time.Duration) error {
		if s.pace == nil {
			return ctx.Err()
		}
		return s.pace(ctx, took/readers)
	}
}

// scrub checks the present segments, in the order of their ids and round from where the last scrub stopped.
func (s *Store) scrub(readers int, newThrottle func() *throttle) error {
	segments, from := s.current().all(), s.scrubbing.reached.Load()+1
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.id-from, b.id-from) })
	s.scrubbing.unchecked.Store(fileSize(segments...))
	return shareOut(segments, readers, func(queue <-chan *segment) error {
		return (&scrubber{store: s, throttle: newThrottle()}).checkAll(queue)
	})
}

// shareOut has some readers take from one queue. The first of them is the calling goroutine.
func shareOut[T any](work []T, readers int, take func(<-chan T) error) error {
	queue := make(chan T, len(work))
	for _, next := range work {
		queue <- next
	}
	close(queue)
	read := func() error {
		err := take(queue)
		for range queue { // After an error, the others need not go on.
		}
		return err
	}
	var others errgroup.Group
	for range readers - 1 {
		others.Go(read)
	}
	return cmp.Or(read(), others.Wait())
}

// A scrubber is one of a scrub's readers.
type scrubber struct {
	store    *Store
	throttle *throttle
	verifier table.Verifier
}

func (r *scrubber) checkAll(queue <-chan *segment) error {
	s, unsaved := r.store, uint64(0)
	for next := range queue {
		if err := r.check(next); err != nil {
			return err
		}
		s.scrubbing.reached.Store(next.id)
		s.scrubbing.unchecked.Add(-fileSize(next))
		if unsaved += fileSize(next); unsaved >= scrubSaving {
			if err := s.exclusively(func() error { return s.commit(&edit{}) }); err != nil {
				return err
			}
			unsaved = 0
		}
	}
	return nil
}

func (r *scrubber) check(checked *segment) error {
	s := r.store
	for !checked.holdUnlessGone() {
		// A merge has put what it read in a new file. But a patch keeps the old one, and may have read the kernel's copy.
		if checked = checked.successor; checked == nil {
			return nil
		}
	}
	defer s.release([]*segment{checked})
	for _, t := range checked.tables() {
		// Heads go through the kernel's cache. After a reboot that brings back what every write reads.
		if hasHeads := t == checked.main && checked.inTree(); !hasHeads && r.verifier.Verify(t, r.throttle.next) {
			continue
		}
		if err := checkTable(t, r.throttle, func(damage *table.Damage) bool { return s.harmless(damage) }); err != nil {
			return s.blame(err)
		}
	}
	return nil
}

// checkTable reads all of a table from the disk. It goes on past the damage that passes accepts.
func checkTable(t *table.Table, throttle *throttle, passes func(*table.Damage) bool) error {
	for offset := int64(0); offset < t.Size; {
		next, err := t.Check(offset, throttle.burst())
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

// throttle has a reader of the scrub rest after each burst, and sizes the bursts. A nil one never rests.
type throttle struct {
	ctx  context.Context
	pace func(context.Context, time.Duration) error
	calm *atomic.Bool
	size int

	// unpaid bytes have been read since the last rest ended.
	unpaid int
	since  time.Time
}

func newThrottle(ctx context.Context, pace func(context.Context, time.Duration) error, calm *atomic.Bool) *throttle {
	return &throttle{ctx: ctx, pace: pace, calm: calm, size: scrubBurst, since: time.Now()}
}

func (t *throttle) burst() int {
	if t == nil {
		return scrubBurst
	}
	return t.size
}

// next is read and then burst, or 0 once the scrub must end.
func (t *throttle) next(read int) int {
	if t.read(read) != nil {
		return 0
	}
	return t.burst()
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
	took := max(time.Since(t.since), 1)
	t.size = min(max(int(int64(t.unpaid)*int64(burstTime)/int64(took)), scrubBurst), largestBurst)
	return t.pace(t.ctx, took)
}
