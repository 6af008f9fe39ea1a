package store

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	scrubBytesPerSecond = 8 << 20
	scrubBurst          = 256 << 10
	scrubPause          = 24 * time.Hour
)

// keepScrubbing checks every table now and then, until ctx ends. Most tables
// are never compacted and followers never read, so damage could otherwise lie
// unseen until the other replicas were gone too.
func (s *Store) keepScrubbing(ctx context.Context) {
	for {
		if err := s.scrub(ctx); ctx.Err() == nil {
			s.failure.report(err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(scrubPause):
		}
	}
}

func (s *Store) scrub(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	// A node that restarts often must not always check the same tables.
	tables := slices.Concat(levels...)
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBurst)
	for _, table := range tables {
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
