package store

import (
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A reader is the store with a way to fetch packs: alone, or together with others.
type reader struct {
	*Store
	packs table.Reader
}

func (s *Store) alone() reader { return reader{s, s.tables} }

// Head implements state.Reader.
func (s *Store) Head(shard uint32, key string) ([]byte, error) { return s.alone().Head(shard, key) }

// Events implements state.Reader.
func (s *Store) Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	return s.alone().Events(shard, key, field, first, last)
}

// Find implements state.Reader.
func (s *Store) Find(shard uint32, query state.Query) (state.Found, error) {
	return s.alone().Find(shard, query)
}

// Together implements state.Store.
func (s *Store) Together(n int, read func(i int, r state.Reader) error) error {
	if v := s.current(); s.simulation == nil && v.old != nil {
		return s.onThreads(n, read)
	}
	return s.tables.Together(n, func(i int, packs table.Reader) error { return read(i, reader{s, packs}) })
}

// onThreads is Together until the store is converted. Pebble can only be read by threads that wait, so a few reads share each.
func (s *Store) onThreads(n int, read func(i int, r state.Reader) error) error {
	const perThread = 8
	var threads errgroup.Group
	for first := 0; first < n; first += perThread {
		threads.Go(func() (err error) {
			for i := first; i < min(first+perThread, n) && err == nil; i++ {
				err = read(i, s)
			}
			return err
		})
	}
	return threads.Wait()
}
