package store

import (
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/invariants"
)

// An edit is what one commit changes.
type edit struct {
	added, removed []*segment
	// marked are segments that stay, with a new taintedAt or more hidden samples.
	marked     []*segment
	shards     map[uint32]tenancy
	replayFrom *uint64
	// dropBuffers, if set, drops the buffers that the edit makes needless, in the same step in which readers see it.
	dropBuffers func()
}

// exclusively runs work that commits. If it fails, so does the store.
func (s *Store) exclusively(work func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.failure.check(); err != nil {
		return err
	}
	// The failure must be known before the next writer starts from a stale view.
	s.failure.report(work())
	return s.failure.check()
}

// asNewest ranks segments above all others of their levels. The caller holds s.writing until they are committed.
func (s *Store) asNewest(segments []*segment) []*segment {
	rank := s.lastNumber.Add(1)
	for _, added := range segments {
		added.rank = rank
	}
	return segments
}

// commit makes an edit durable, all at once. Its tables must be finished. The caller holds s.writing.
func (s *Store) commit(e *edit) error {
	if len(e.added) > 0 {
		if err := durable.SyncOn(s.fs, s.dir); err != nil {
			return err
		}
	}
	next := s.view.with(e)
	if e.replayFrom != nil {
		s.inflow.add(s.taped.Load(), e.added)
	}
	for _, added := range e.added {
		changed, events := added.hides.commit(next)
		e.marked, s.marking.hidden, s.inflow.eventsHidden = append(e.marked, changed...), s.marking.hidden+events, s.inflow.eventsHidden+events
		if added.cuts > 0 && added.taintedAt == 0 {
			added.taintedAt = s.now()
		}
	}
	if invariants.Enabled {
		s.assertNoNewHoles(next, e)
	}
	if err := s.logEdit(next, e); err != nil {
		return err
	}
	hold(e.added)
	s.mu.Lock()
	s.view = next
	s.slots.handOver(e.shards)
	if e.dropBuffers != nil {
		e.dropBuffers()
	}
	s.mu.Unlock()
	s.release(e.removed)
	s.wakeTidier()
	return nil
}

// confirm is commit for an edit that the store's caller is about to rely on.
func (s *Store) confirm(e *edit) error {
	if err := s.commit(e); err != nil {
		return err
	}
	return s.mark.advance(s.view.epoch)
}
