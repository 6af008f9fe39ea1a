package backup

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// A shardReader gives each shard of a plan as a node loads it. It sorts the log a band at a time, when a shard of that is first asked for.
type shardReader struct {
	plan    *archive.Plan
	scratch string
	// read is told of each object of runs.
	read  func(size int)
	bands []band
	// sorting has a place for each band that is being sorted, which takes memory.
	sorting chan struct{}
}

const bandsAtOnce = 2

// A band is locked for reading while its log is in use.
type band struct {
	sync.RWMutex
	opening sync.Mutex
	log     *spool
}

func newShardReader(plan *archive.Plan, scratch string, read func(size int)) *shardReader {
	return &shardReader{
		plan: plan, scratch: scratch, read: read, bands: make([]band, plan.Bands()),
		sorting: make(chan struct{}, bandsAtOnce),
	}
}

// withLog gives use a band's sorted log.
func (r *shardReader) withLog(ctx context.Context, number int, use func(*spool) error) (err error) {
	b := &r.bands[number]
	b.RLock()
	defer b.RUnlock()
	b.opening.Lock()
	if b.log == nil {
		b.log, err = r.sort(ctx, number)
	}
	b.opening.Unlock()
	if err != nil {
		return err
	}
	return use(b.log)
}

func (r *shardReader) sort(ctx context.Context, band int) (*spool, error) {
	r.sorting <- struct{}{}
	defer func() { <-r.sorting }()
	log, err := newSpool(r.scratch, len(r.plan.Images))
	if err != nil {
		return nil, err
	}
	if err = r.plan.ReplayBand(ctx, band, r.read, log.add); err == nil {
		err = log.flush()
	}
	if err != nil {
		return nil, errors.Join(err, log.file.Close())
	}
	return log, nil
}

// drop frees the room that a band takes, unless it is in use.
func (r *shardReader) drop(number int) {
	if b := &r.bands[number]; b.TryLock() {
		defer b.Unlock()
		if b.log != nil {
			_ = b.log.file.Close() // Nothing more is read from it.
			b.log = nil
		}
	}
}

func (r *shardReader) close() {
	for number := range r.bands {
		r.drop(number)
	}
}

// withShard gives use what writes a shard's snapshot, and then each later entry as a message.
func (r *shardReader) withShard(ctx context.Context, shard uint32, use func(write func(context.Context, io.Writer) error) error) error {
	return r.withLog(ctx, r.plan.BandOf(shard), func(log *spool) error {
		return use(func(ctx context.Context, out io.Writer) error {
			for _, name := range r.plan.Images[shard].Parts {
				part, err := r.plan.Series.Get(ctx, name)
				if err == nil {
					_, err = out.Write(part)
				}
				if err != nil {
					return err
				}
			}
			_, err := io.Copy(out, log.reader(shard))
			return err
		})
	})
}

// pipe has read take what write makes. If write finds the backup at fault, that is the error.
func pipe(ctx context.Context, write func(context.Context, io.Writer) error, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	in, out := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(ctx, out)
		out.CloseWithError(err)
		written <- err
	}()
	err := read(in)
	cancel()
	_ = in.Close()
	if failure := <-written; errors.Is(failure, archive.ErrBroken) {
		return failure
	}
	return err
}
