package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	scrubBytesPerSecond = 8 << 20
	scrubBurst          = 256 << 10
	scrubPause          = 24 * time.Hour
)

// scrubbing is how far the scrub has got.
type scrubbing struct {
	// calm is set once the first scrub has ended. That one hurries, as far as Config.Pace lets it, since the node is not ready meanwhile.
	calm atomic.Bool
	// unchecked is the size of the tables that the present scrub has yet to read.
	unchecked atomic.Uint64
}

// Checked reports whether the store has searched all the tables that it opened with, and found no damage.
func (s *Store) Checked() bool { return s.scrubbing.calm.Load() && s.failure.check() == nil }

// keepScrubbing checks every table at once and then now and again, until ctx
// ends. Most tables are never compacted and followers never read, so damage
// could otherwise lie unseen until the other replicas were gone too.
func (s *Store) keepScrubbing(ctx context.Context) {
	throttle := newThrottle(ctx, s.pace, &s.scrubbing.calm)
	for {
		err := s.scrub(ctx, throttle)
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

func (s *Store) scrub(ctx context.Context, throttle *throttle) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	// A node that restarts often must not always check the same tables.
	tables := slices.Concat(levels...)
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	// Heads go first. After a loss of power every write waits for one, and this brings them into the kernel's cache in bulk.
	slices.SortStableFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(scrubRank(a), scrubRank(b)) })
	var unchecked uint64
	for _, table := range tables {
		unchecked += table.Size
	}
	for _, table := range tables {
		s.scrubbing.unchecked.Store(unchecked)
		unchecked -= table.Size
		path := s.fs.PathJoin(s.dir, tableName(&table))
		file, err := s.fs.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // It has been compacted since.
		}
		if err != nil {
			return err
		}
		if err := s.scrubTable(ctx, throttledFile{file, throttle}); pebble.IsCorruptionError(err) && inSegment(table.Smallest.UserKey) {
			return s.suspect(path, err)
		} else if err != nil {
			return err
		}
	}
	s.scrubbing.unchecked.Store(0)
	return nil
}

func scrubRank(table pebble.SSTableInfo) int {
	if table.Smallest.UserKey[0] == kindHeads {
		return 0
	}
	return 1
}

// scrubTable checks the checksum of every block, and closes the file.
func (s *Store) scrubTable(ctx context.Context, file vfs.File) error {
	// The kernel may have had the table since it was written, and its copy says nothing of the disk's.
	if err := durable.DropCache(file); err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := s.newTableReader(ctx, file)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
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

type throttledFile struct {
	vfs.File
	throttle *throttle
}

func (f throttledFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.throttle.read(len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}
