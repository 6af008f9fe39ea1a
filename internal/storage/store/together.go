package store

import (
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// Together implements state.Store. Pebble can only be read by threads that wait, so a few reads share each.
func (s *Store) Together(n int, read func(i int, r state.Reader) error) error {
	perThread := 8
	if s.simulation != nil {
		perThread = n
	}
	readFrom := func(first int) (err error) {
		for i := first; i < min(first+perThread, n) && err == nil; i++ {
			err = read(i, s)
		}
		return err
	}
	if n <= perThread {
		return readFrom(0)
	}
	var threads errgroup.Group
	for first := 0; first < n; first += perThread {
		threads.Go(func() error { return readFrom(first) })
	}
	return threads.Wait()
}
