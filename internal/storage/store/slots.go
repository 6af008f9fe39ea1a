package store

import (
	"errors"
	"sync"
	"sync/atomic"
)

// slots hands out slots, and knows which are held by staged snapshots. Every
// commit saves the last one, so no slot with data is ever handed out again.
type slots struct {
	mu     sync.Mutex
	last   slot
	staged map[slot]bool
	// vacated is set when a slot may have been left with lists in it.
	vacated atomic.Bool

	// surveyed were in use at the last survey.
	surveyed   liveSlots
	departures int
}

func (s *slots) allocate() slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	return s.last
}

func (s *slots) lastAllocated() slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// stage returns a new slot, which stays in use until it is claimed.
func (s *slots) stage() slot {
	slot := s.allocate()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.staged[slot] = true
	return slot
}

func (s *slots) anyStaged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.staged) > 0
}

// claim takes a slot from its staged snapshot, for a shard or to be vacated.
func (s *slots) claim(slot slot) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.staged[slot] {
		return errors.New("the staged snapshot was already used or discarded")
	}
	delete(s.staged, slot)
	return nil
}

// liveSlots maps each slot in use to the lowest seq that it must keep.
type liveSlots map[slot]uint64

// live returns the slots in use in v. The caller holds Store.writing.
func (s *slots) live(v *view) liveSlots {
	live := make(liveSlots, len(v.shards))
	for _, t := range v.shards {
		live[t.slot] = t.keptFrom
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for slot := range s.staged {
		live[slot] = 0
	}
	return live
}

// vacancies changes whenever a slot has gone out of use, and is never 0.
type vacancies int

// vacancies is called for each survey. The caller holds Store.writing.
func (s *slots) vacancies(live liveSlots) vacancies {
	for slot := range s.surveyed {
		if _, ok := live[slot]; !ok {
			s.departures++
		}
	}
	s.surveyed = live
	return vacancies(1 + s.departures)
}

// keeper returns a test of whether an item must be kept. It is quickest for items in order of slot.
func (l liveSlots) keeper() func(slot, uint64) bool {
	last, keptFrom, live := noSlot, uint64(0), false
	return func(slot slot, seq uint64) bool {
		if slot != last {
			last = slot
			keptFrom, live = l[slot]
		}
		return live && seq >= keptFrom
	}
}
