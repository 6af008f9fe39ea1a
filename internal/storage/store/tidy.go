package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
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
	err = s.withSurvey(func(v *survey) (err error) {
		chores := s.chores(v, 0)
		more, v.waiting = true, lateness(chores)
		switch emptier := mostVacated(v); {
		case vacated:
			err = s.deleteVacatedLists(v.iter, v.live)
		case len(chores) > 0:
			err = s.rewrite(ctx, v, chores[0])
		case emptier != nil:
			err = s.rewrite(ctx, v, emptier)
		default:
			if more, err = s.settle(ctx, v); !more && err == nil {
				more, err = s.purge(ctx, v)
			}
		}
		return err
	})
	if errors.Is(err, ErrNoRoom) {
		return more, nil
	}
	return more, err
}

// A survey is the database as one piece of tidying sees it.
type survey struct {
	view
	live      liveSlots
	vacancies vacancies
	iter      *pebble.Iterator
	// waiting is the lateness of the chores. The higher it is, the less the tidier rests.
	waiting int
}

func (s *Store) withSurvey(work func(*survey) error) (err error) {
	v, err := s.survey()
	if err != nil {
		return err
	}
	defer finish(v.iter, &err)
	return work(v)
}

// survey pins the view afresh, which frees the tables that compactions have replaced.
func (s *Store) survey() (*survey, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.failure.check(); err != nil {
		return nil, err
	}
	v := *s.view
	if err := s.publish(&v, nil); err != nil {
		return nil, err
	}
	iter, err := v.pin.Clone(pebble.CloneOptions{})
	live := s.slots.live(&v)
	return &survey{view: v, live: live, vacancies: s.slots.vacancies(live), iter: iter}, err
}

// deleteVacatedLists hops from slot to slot, and covers the unused ones with tombstones.
func (s *Store) deleteVacatedLists(iter *pebble.Iterator, live liveSlots) error {
	w := s.newTableWriter(kindList)
	for next := listPrefix(nil, 0); iter.SeekGE(next) && iter.Key()[0] == kindList; {
		slot := keySlot(iter.Key())
		next = listPrefix(nil, slot+1)
		if _, ok := live[slot]; !ok {
			w.deleteRange(listPrefix(nil, slot), next)
		}
	}
	paths, err := closeTables(w)
	if err != nil || len(paths) == 0 {
		return err
	}
	return s.commitDeletions(paths)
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
