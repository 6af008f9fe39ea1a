package audit

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

const batchSize = 256 << 10

// source is the files of one trace.
type source struct {
	files  []string
	header trace.Header
	size   int64
}

func openSource(paths []string) (*source, error) {
	files, err := trace.Find(paths...)
	if err != nil {
		return nil, err
	}
	s := &source{files: files}
	for _, path := range files {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		s.size += info.Size()
		r, err := trace.Open(path)
		if err != nil {
			return nil, err
		}
		r.Close()
		h, o := &s.header, r.Header
		if !agree(&h.Shards, o.Shards) || !agree(&h.Window, o.Window) || !agree(&h.KeepOutcomes, o.KeepOutcomes) {
			return nil, fmt.Errorf("%s gives other settings than the files before it: audit one run at a time", path)
		}
	}
	return s, nil
}

func agree[T comparable](known *T, given T) bool {
	var unset T
	if *known == unset {
		*known = given
	}
	return given == unset || given == *known
}

// batch is a run of records from one file.
type batch struct {
	path       string
	clockError time.Duration
	data       []byte
	ends       []int
}

// scan hands every exchange to one of the workers, and returns the faults.
func (s *source) scan(ctx context.Context, workers int, visit func(worker int, x *exchange, clockError time.Duration)) ([]trace.Fault, error) {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan batch, workers)
	group.Go(func() error {
		defer close(batches)
		for _, path := range s.files {
			if err := readBatches(ctx, path, batches); err != nil {
				return err
			}
		}
		return nil
	})
	var mu sync.Mutex
	var faults []trace.Fault
	for worker := range workers {
		group.Go(func() error {
			for b := range batches {
				start := 0
				for _, end := range b.ends {
					item, err := trace.Parse(b.data[start:end])
					if err != nil {
						return fmt.Errorf("%s: %w, in %.200q", b.path, err, b.data[start:end])
					}
					start = end
					if item.Exchange != nil {
						visit(worker, item.Exchange, b.clockError)
						continue
					}
					mu.Lock()
					faults = append(faults, *item.Fault)
					mu.Unlock()
				}
			}
			return nil
		})
	}
	err := group.Wait()
	slices.SortFunc(faults, byStart)
	return faults, err
}

func readBatches(ctx context.Context, path string, batches chan<- batch) error {
	r, err := trace.Open(path)
	if err != nil {
		return err
	}
	defer r.Close()
	for done := false; !done; {
		b := batch{path: path, clockError: r.Header.ClockError}
		for len(b.data) < batchSize {
			record, err := r.NextRecord()
			done = err == io.EOF
			if done {
				break
			}
			if err != nil {
				return err
			}
			b.data = append(b.data, record...)
			b.ends = append(b.ends, len(b.data))
		}
		select {
		case batches <- b:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
