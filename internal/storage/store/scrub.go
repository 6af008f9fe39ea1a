package store

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	scrubBytesPerSecond = 8 << 20
	scrubBurst          = 256 << 10
	scrubPause          = 24 * time.Hour

	// The first scrub hurries, since the node is not ready meanwhile. A large
	// store would take hours even so, and so the hurry has an end.
	hurriedBytesPerSecond = 256 << 20
	hurryTime             = 10 * time.Second
	// longestYield bounds how long the hurry is put off for clients, who need the same disk.
	longestYield = 20 * time.Second
	hurryStep    = 50 * time.Millisecond
)

// scrubbing is how far the scrub has got.
type scrubbing struct {
	// calm is set once the first scrub has ended, or has stopped hurrying.
	calm atomic.Bool
	// yield is set while clients are behind.
	yield atomic.Bool
	// unchecked is the size of the tables that the present scrub has yet to read.
	unchecked atomic.Uint64
}

// Checked reports whether the store has found no damage in the tables that it
// opened with. Of a large store that covers what could be read in hurryTime,
// and Stats tells how much is left.
func (s *Store) Checked() bool { return s.scrubbing.calm.Load() && s.failure.check() == nil }

// SetBacklogged says whether clients are waiting for the node, so that the first scrub should not hurry.
func (s *Store) SetBacklogged(backlogged bool) { s.scrubbing.yield.Store(backlogged) }

// keepScrubbing checks every table at once and then now and again, until ctx
// ends. Most tables are never compacted and followers never read, so damage
// could otherwise lie unseen until the other replicas were gone too.
func (s *Store) keepScrubbing(ctx context.Context) {
	limiter := rate.NewLimiter(hurriedBytesPerSecond, scrubBurst)
	firstScrub, calmDown := context.WithCancel(ctx)
	var hurrying sync.WaitGroup
	hurrying.Go(func() { s.scrubbing.hurry(firstScrub, limiter) })
	defer hurrying.Wait()
	defer calmDown()
	for {
		if err := s.scrub(ctx, limiter); ctx.Err() == nil {
			s.failure.report(err)
		}
		calmDown()
		if sleep.For(ctx, scrubPause) != nil {
			return
		}
	}
}

// hurry keeps the limiter fast for hurryTime in all, or until ctx ends.
func (s *scrubbing) hurry(ctx context.Context, limiter *rate.Limiter) {
	var hurried, yielded time.Duration
	for hurried < hurryTime && sleep.For(ctx, hurryStep) == nil {
		if s.yield.Load() && yielded < longestYield {
			yielded += hurryStep
			limiter.SetLimit(scrubBytesPerSecond)
		} else {
			hurried += hurryStep
			limiter.SetLimit(hurriedBytesPerSecond)
		}
	}
	limiter.SetLimit(scrubBytesPerSecond)
	s.calm.Store(true)
}

func (s *Store) scrub(ctx context.Context, limiter *rate.Limiter) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	// A node that restarts often must not always check the same tables.
	tables := slices.Concat(levels...)
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	var unchecked uint64
	for _, table := range tables {
		unchecked += table.Size
	}
	for _, table := range tables {
		s.scrubbing.unchecked.Store(unchecked)
		unchecked -= table.Size
		file, err := s.fs.Open(s.fs.PathJoin(s.dir, table.BackingSSTNum.String()+".sst"))
		if errors.Is(err, fs.ErrNotExist) {
			continue // It has been compacted since.
		}
		if err != nil {
			return err
		}
		if err := s.scrubTable(ctx, throttledFile{file, ctx, limiter}); err != nil {
			return err
		}
	}
	s.scrubbing.unchecked.Store(0)
	return nil
}

// scrubTable checks the checksum of every block, and closes the file.
func (s *Store) scrubTable(ctx context.Context, file sstable.ReadableFile) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

type throttledFile struct {
	vfs.File
	ctx     context.Context
	limiter *rate.Limiter
}

func (f throttledFile) ReadAt(p []byte, offset int64) (int, error) {
	// Waiting only for a whole burst saves a timer for each block.
	delay := f.limiter.ReserveN(time.Now(), min(len(p), scrubBurst)).Delay()
	if delay > time.Second*scrubBurst/scrubBytesPerSecond {
		time.Sleep(delay)
	}
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}
