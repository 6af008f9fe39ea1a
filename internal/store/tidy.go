package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// fanIn is how many segments are merged at once.
	fanIn = 16
	// A merge must make each of its segments part of one this many times
	// larger, so a byte is merged only a few times in its life.
	minGrowth = 8
)

func (s *Store) wakeTidier() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// keepTidy tidies after each change to the database, until ctx ends.
func (s *Store) keepTidy(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		switch more, err := s.tidy(ctx); {
		case errors.Is(err, context.Canceled):
			return
		case err != nil:
			s.failure.report(err)
			return
		case more:
			s.wakeTidier()
		}
	}
}

// tidy does one piece of work, and reports whether there may be more. Only one may run at a time.
func (s *Store) tidy(ctx context.Context) (more bool, err error) {
	vacated := s.slots.vacated.Swap(false)
	v, live, iter, err := s.survey()
	if err != nil {
		return false, err
	}
	defer finish(iter, &err)
	if vacated {
		return true, s.deleteVacatedHeads(iter, live)
	}
	inputs := s.choose(v.records, live, s.sizes.maxRecordSegment)
	if inputs == nil {
		inputs = s.choose(v.texts, live, s.sizes.maxTextSegment)
	}
	if inputs == nil {
		return s.purge(ctx, v, live, iter)
	}
	return true, s.rewrite(ctx, inputs, live, iter)
}

// survey returns the present view, its live slots and an iterator on it. It
// pins the view afresh, which frees the tables that compactions have replaced.
func (s *Store) survey() (*view, liveSlots, *pebble.Iterator, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.failure.check(); err != nil {
		return nil, nil, nil, err
	}
	v := *s.view
	if err := s.publish(&v, nil); err != nil {
		return nil, nil, nil, err
	}
	iter, err := v.pin.Clone(pebble.CloneOptions{})
	return &v, s.slots.live(&v), iter, err
}

// choose returns the segments to rewrite next: one that is half garbage, or
// neighbours that are worth merging. It returns nil if there are none.
func (s *Store) choose(segments []*segment, live liveSlots, maxSize int) []*segment {
	for i, segment := range segments {
		kept := 0
		for _, sample := range segment.samples {
			if live.keeps(sample.slot, sample.seq) {
				kept++
			}
		}
		if 2*kept <= len(segment.samples) {
			return segments[i : i+1]
		}
	}
	for i := 0; i+fanIn <= len(segments); i++ {
		total, largest := 0, 0
		for _, segment := range segments[i : i+fanIn] {
			size := max(segment.size, s.sizes.minSegment)
			total, largest = total+size, max(largest, size)
		}
		if total <= maxSize && total >= minGrowth*largest {
			return segments[i : i+fanIn]
		}
	}
	return nil
}

// deleteVacatedHeads hops from slot to slot, and covers the unused ones with tombstones.
func (s *Store) deleteVacatedHeads(iter *pebble.Iterator, live liveSlots) error {
	w := s.newTableWriter(kindHead)
	for next := headPrefix(nil, 0); iter.SeekGE(next) && iter.Key()[0] == kindHead; {
		slot := keySlot(iter.Key())
		next = headPrefix(nil, slot+1)
		if _, ok := live[slot]; !ok {
			w.deleteRange(headPrefix(nil, slot), next)
		}
	}
	paths, err := closeTables(w)
	if err != nil || len(paths) == 0 {
		return err
	}
	return s.exclusively(func() error { return s.commit(paths, s.view.next(), nil) })
}

// swap puts the output of a rewrite, which may be nothing, in the place of its inputs.
func (s *Store) swap(inputs, output []*segment, paths []string) error {
	first, last := inputs[0], inputs[len(inputs)-1]
	span := pebble.KeyRange{
		Start: packPrefix(nil, first.kind, first.first, 0),
		End:   packPrefix(nil, last.kind, last.last+1, 0),
	}
	return s.exclusively(func() error {
		if _, err := s.db.IngestAndExcise(context.Background(), paths, nil, nil, span); err != nil {
			return err
		}
		next := s.view.next()
		segments := next.segments(first.kind)
		at := slices.Index(*segments, first)
		*segments = slices.Replace(*segments, at, at+len(inputs), output...)
		return s.publish(next, nil)
	})
}
