package store

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/cores"
)

// surveyPeriod is how soon the tidier sees what only the passing of time has made due.
const surveyPeriod = time.Second

func (s *Store) wakeTidier() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// keepTidy starts chores, each on a goroutine of its own, until ctx ends.
func (s *Store) keepTidy(ctx context.Context) {
	ticker := time.NewTicker(surveyPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		case <-ticker.C:
			s.tight.Store(s.isFilling())
		}
		c, err := s.takeChore()
		if err != nil {
			return
		}
		if c != nil {
			s.background.Go(func() { _ = s.do(ctx, c) }) // The store has failed with any error that matters.
			s.wakeTidier()
		}
	}
}

// tidy does one chore, and reports whether there was one.
func (s *Store) tidy(ctx context.Context) (more bool, err error) {
	c, err := s.takeChore()
	if c == nil {
		return false, err
	}
	return true, s.do(ctx, c)
}

// takeChore returns the most pressing chore that may start now, if there is one. It must then be done.
func (s *Store) takeChore() (taken *chore, err error) {
	err = s.exclusively(func() error {
		v, err := s.survey()
		if err != nil {
			return err
		}
		defer s.dealCredit(v)
		debt := 0
		for _, c := range slices.Concat(v.chores, s.running) {
			debt += totalWeight(c.inputs)
		}
		s.debt.Store(uint64(debt))
		if at := slices.IndexFunc(v.chores, s.mayStart); at >= 0 {
			taken, v.chores = v.chores[at], nil
			s.begin(taken)
		}
		return nil
	})
	return taken, err
}

// begin gives a chore its inputs. The caller holds s.writing.
func (s *Store) begin(c *chore) {
	if s.running = append(s.running, c); c.marks() {
		s.marking = marking{begun: true}
	}
	for _, in := range hold(c.inputs) {
		in.busy, in.vacatedMeanwhile = true, false
	}
}

// mayStart gives each kind of chore its own places, since a merge lasts for most of the time until the next of its kind.
func (s *Store) mayStart(c *chore) bool {
	places := 2
	if c.kind() == onEventFiles {
		places = 1
	} else if c.kind() == belowTop && s.simulation == nil {
		places = min(max(cores.Count()/2, 1), 4)
	}
	return !c.waits && countOf(s.running, c.sharesPlacesWith) < places
}

// sharesPlacesWith keeps apart the chores on event files: markings, sweeps, merges of the first tier and those of later tiers.
func (c *chore) sharesPlacesWith(other *chore) bool {
	firstTier := func(c *chore) bool { return c.mergesRuns() && c.inputs[0].lowest == c.inputs[0].highest }
	return c.kind() == other.kind() && c.marks() == other.marks() && c.mergesRuns() == other.mergesRuns() && firstTier(c) == firstTier(other)
}

func countOf(chores []*chore, counts func(*chore) bool) (count int) {
	for _, c := range chores {
		if counts(c) {
			count++
		}
	}
	return count
}

// survey is called under s.writing.
func (s *Store) survey() (*survey, error) {
	all := s.view.all()
	live := s.live()
	vacated := s.slots.takeVacated(live)
	if len(vacated) > 0 {
		s.taintMeanwhile()
	}
	if err := s.taint(all, vacated, live); err != nil {
		return nil, err
	}
	memory := s.tables.Memory()
	v := &survey{view: s.view, sizes: s.sizes, live: live, filtersFit: memory.Needed <= memory.Limit}
	if len(v.files) > 0 {
		free, _ := s.space()
		v.spareRoom = int(free / 4)
	}
	for _, c := range s.running {
		if c.from() < bottomLevel && c.level == bottomLevel {
			v.landings = append(v.landings, c.span)
		}
	}
	s.gaugeWrites(v)
	v.planMerges()
	v.planConversion()
	if err := s.planPurge(v, all); err != nil {
		return nil, err
	}
	v.planGarbage(all)
	v.planJoins()
	v.planGathering()
	return v, s.forgetOld()
}

// do carries a chore out. It makes the store fail with any error but that of ctx.
func (s *Store) do(ctx context.Context, c *chore) error {
	// This hold is usually the last, so the files are deleted outside the lock.
	defer s.release(c.inputs)
	defer s.wakeTidier()
	began := time.Now()
	output, err := s.rewrite(ctx, c)
	if err = s.blame(err); err == nil {
		err = s.interleave()
	}
	return s.exclusively(func() error {
		s.running = slices.DeleteFunc(s.running, func(other *chore) bool { return other == c })
		for _, in := range c.inputs {
			in.busy = false
		}
		if err == nil {
			err = s.checkStillDead(c)
		}
		switch {
		case err == nil && c.marks():
			return s.endMarking(c)
		case err == nil:
			return s.swap(c, output)
		case errors.Is(err, ErrNoRoom), errors.Is(err, syscall.ENOSPC):
			s.putOff(c.inputs[0], time.Since(began))
		case !errors.Is(err, context.Canceled):
			return err
		}
		return nil
	})
}

// swap puts the output of a chore, which may be nothing, in the place of its inputs.
func (s *Store) swap(c *chore, output []*segment) error {
	newest := c.inputs[len(c.inputs)-1]
	vacated := slices.ContainsFunc(c.inputs, func(in *segment) bool { return in.vacatedMeanwhile })
	for _, out := range s.asNewest(output) {
		if out.siftedAt = c.live.progress; c.inPlace() || newest.level == oldLevel {
			out.rank = newest.rank
		}
		if out.cuts > 0 || vacated {
			out.taintedAt = firstTainted(c.inputs)
		}
		if out.isEventFile() {
			c.handOn(out)
		}
		if vacated {
			out.vacated = s.live().vacatedShare(out)
		}
	}
	s.tidied.count(c)
	return s.commit(&edit{added: output, removed: without(c.inputs, c.unfinished)})
}
