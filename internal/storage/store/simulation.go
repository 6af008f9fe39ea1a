package store

import (
	"context"
	"errors"
	"math"
)

// Simulation hands a store's background work to its caller, so that a run can be replayed.
// The store then does nothing between calls, and nothing that it does depends on a clock.
type Simulation struct {
	// Pack is the size of a pack, in bytes. All other sizes shrink with it.
	Pack int
	// FanIn is how many segments are merged at once. It is at least 2.
	FanIn int
	// Interleave is called in the midst of checkpoints and of Tidy, wherever
	// the one could overtake the other. An error ends Tidy.
	Interleave func() error
	// Lags, if set, is asked between a checkpoint's shards whether that should hand a table over (share.go). The table is then written at once.
	Lags func() bool
}

func (sim *Simulation) lag() float64 {
	if sim.Lags != nil && sim.Lags() {
		return rowsLag
	}
	return 0
}

func (sim *Simulation) sizes() *sizes {
	return &sizes{
		pack:        sim.Pack,
		widePack:    2 * sim.Pack,
		segment:     8*sim.Pack + 2*itemWeight,
		minSegment:  4 * sim.Pack,
		lately:      2 * sim.Pack,
		stagePiece:  8 * sim.Pack,
		frame:       2 * sim.Pack,
		glance:      8 * sim.Pack,
		patches:     defaultSizes.patches,
		decoded:     sim.Pack / 32,
		spread:      max(sim.FanIn/2, 2),
		fanIn:       sim.FanIn,
		runFanIn:    sim.FanIn,
		tiny:        true,
		widestMerge: 2 * sim.FanIn,
	}
}

func (s *Store) interleave() error {
	if s.simulation == nil {
		return nil
	}
	return s.simulation.Interleave()
}

// runBeside stands in for a second goroutine of the tidier. It does a whole chore in the midst of another.
func (s *Store) runBeside(ctx context.Context) error {
	if len(s.running) > 1 || len(s.wake) == 0 {
		return nil
	}
	<-s.wake
	_, err := s.tidy(ctx)
	return err
}

// Tidy does one piece of a simulated store's tidying, and reports whether there may be more.
func (s *Store) Tidy() (more bool, err error) { return s.tidy(context.Background()) }

// Scrub checks all of a simulated store's tables and pointers.
func (s *Store) Scrub() error {
	unthrottled := func() *throttle { return nil }
	if err := s.scrub(1, unthrottled); err != nil {
		return err
	}
	return s.searchForHoles(1, unthrottled)
}

// MakeHoles harms a simulated store for a test, and closes it. It takes those of a shard's records out of the event files that choose picks.
func (s *Store) MakeHoles(shard uint32, choose func(key string) bool) error {
	return s.MakeHolesAt(shard, func(key string, _ uint64) bool { return choose(key) })
}

// MakeHolesAt is MakeHoles for single stretches, which choose knows by their first positions.
func (s *Store) MakeHolesAt(shard uint32, choose func(key string, first uint64) bool) error {
	slot := s.view.shards[shard].slot
	e := edit{removed: s.view.files.within(slotSpan(slot))}
	for _, file := range e.removed {
		w := s.newRunWriter(file.lowest, file.highest, math.MaxInt)
		c := eventCursor{packCursor: packCursor{source: s.packsOf(file.main, nil, nil)}}
		for c.next(); c.at.slot != noSlot; c.next() {
			if c.at.slot != slot || !choose(string(c.at.key), c.first) {
				w.moveTo(c.at)
				w.addStretch(&c.stretch)
			}
		}
		rest, err := w.endUnless(c.err())
		if err != nil {
			return errors.Join(err, s.Close())
		}
		e.added = append(e.added, rest...)
	}
	s.view = s.view.with(&e)
	return errors.Join(s.writeManifest(s.view), s.Close())
}
