package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// A disk reports damage by an error more often than by wrong bytes, and so does one that is only away. So an object is
// broken if it is missing, or goes on failing so while the destination serves others. Every read of an object comes by here.

const (
	readTries = 10
	readPause = 500 * time.Millisecond
)

func (s Series) read(ctx context.Context, full string) ([]byte, error) {
	return s.insist(ctx, full, func() ([]byte, error) { return s.Bucket.Get(ctx, full) })
}

func (s Series) readRange(ctx context.Context, full string, offset, size int64) ([]byte, error) {
	return s.insist(ctx, full, func() ([]byte, error) { return s.Bucket.GetRange(ctx, full, offset, size) })
}

func (s Series) insist(ctx context.Context, full string, read func() ([]byte, error)) ([]byte, error) {
	stored, err := read()
	// The destination must answer on both sides of a failure, or that may have been the start or the end of an outage.
	for try := 0; bucket.MayBeDamage(err) && s.answers(ctx); try++ {
		if try == readTries {
			return nil, fmt.Errorf("%w: %s cannot be read, though other objects can: %w", ErrBroken, full, err)
		}
		if err := sleep.For(ctx, readPause); err != nil {
			return nil, err
		}
		stored, err = read()
	}
	return stored, brokenIfMissing(full, err)
}

// answers reports whether the destination serves the series' receipts. They are few, and have no bytes to be damaged.
func (s Series) answers(ctx context.Context) bool {
	receipts, err := s.Bucket.List(ctx, s.path(savedFolder, ""))
	if len(receipts) > 0 && err == nil {
		_, err = s.Bucket.Get(ctx, s.path(savedFolder, receipts[0].Name))
	}
	return err == nil || errors.Is(err, fs.ErrNotExist)
}
