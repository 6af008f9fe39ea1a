package store

import (
	"context"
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
}

func (sim *Simulation) sizes() *sizes {
	return &sizes{
		pack:             sim.Pack,
		listTable:        4 * sim.Pack,
		packTable:        8 * sim.Pack,
		decoded:          sim.Pack / 32,
		lasting:          16 * sim.Pack,
		lately:           2 * sim.Pack,
		stagePiece:       8 * sim.Pack,
		frame:            2 * sim.Pack,
		glance:           8 * sim.Pack,
		minSegment:       4 * sim.Pack,
		maxTextSegment:   64 * sim.Pack,
		maxRecordSegment: 256 * sim.Pack,
		settle:           sim.FanIn,
		vainHops:         sim.FanIn,
		fanIn:            sim.FanIn,
		minGrowth:        max(sim.FanIn/2, 2),
	}
}

func (s *Store) interleave() error {
	if s.simulation == nil {
		return nil
	}
	return s.simulation.Interleave()
}

// midEpoch reports whether a simulated tidier runs in the midst of an epoch, where a real one would wait for its end.
func (s *Store) midEpoch() bool {
	if s.simulation == nil {
		return false
	}
	if !s.building.TryLock() {
		return true
	}
	s.building.Unlock()
	return false
}

// compactLists stands in for the compactions that Pebble would have started by itself.
func (s *Store) compactLists() error {
	if s.simulation == nil || s.countSublevels() < compactAtSublevels {
		return nil
	}
	return s.db.Compact(context.Background(), []byte{kindCut}, []byte{kindHeads}, false)
}

// Tidy does one piece of a simulated store's tidying, and reports whether there may be more.
func (s *Store) Tidy() (more bool, err error) { return s.tidy(context.Background()) }

// Scrub checks all of a simulated store's tables.
func (s *Store) Scrub() error {
	return classify(s.scrub(context.Background(), nil))
}
