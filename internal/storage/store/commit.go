package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// inNewEpoch runs work that adds data or changes slots. It may take seconds,
// and the tidier goes on meanwhile. If it fails, so does the store.
func (s *Store) inNewEpoch(work func(plan *view) error) error {
	return s.holding(&s.building, func() error { return work(s.planEpoch()) })
}

// planEpoch starts an epoch. The caller holds s.building until it has committed the plan.
func (s *Store) planEpoch() *view {
	s.epoch++
	v := s.current()
	return &view{epoch: s.epoch, shards: maps.Clone(v.shards), replayFrom: v.replayFrom, nextPack: v.nextPack}
}

// exclusively runs work that changes the database. If it fails, so does the store.
func (s *Store) exclusively(work func() error) error {
	defer s.wakeTidier()
	return s.holding(&s.writing, work)
}

func (s *Store) holding(lock *sync.Mutex, work func() error) error {
	return s.failure.guard(func() error {
		lock.Lock()
		defer lock.Unlock()
		if err := s.failure.check(); err != nil {
			return err
		}
		// The failure must be known before the next writer starts from a stale view.
		s.failure.report(work())
		return s.failure.check()
	})
}

// commit makes an epoch's tables part of the database, durably and all at once.
// The plan is the view to follow, except that it has only the new segments.
// The caller holds s.writing.
func (s *Store) commit(paths []string, plan *view, dropBuffers func()) error {
	if err := s.ingest(paths); err != nil {
		return err
	}
	for _, kind := range segmentKinds {
		*plan.segments(kind) = slices.Concat(*s.view.segments(kind), *plan.segments(kind))
	}
	return s.publish(plan, dropBuffers)
}

// commitDeletions is commit for the tidier's tombstones.
func (s *Store) commitDeletions(paths []string) error {
	if err := s.interleave(); err != nil {
		return err
	}
	return s.exclusively(func() error {
		if err := s.ingest(paths); err != nil {
			return err
		}
		return s.publish(s.view.next(), nil)
	})
}

func (s *Store) ingest(paths []string) error {
	if err := s.compactLists(); err != nil {
		return err
	}
	// Pebble never holds back an ingestion, however far its compactions are behind.
	// We do, but only for one that is running: whether another will start is up to Pebble.
	for s.countSublevels() >= maxSublevels && s.db.Metrics().Compact.NumInProgress > 0 {
		if err := s.failure.check(); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return s.db.Ingest(context.Background(), paths)
}

func (s *Store) countSublevels() int32 {
	count := s.db.Metrics().Levels[0].Sublevels
	s.sublevels.Store(count)
	return count
}
