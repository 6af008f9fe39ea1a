package store

import (
	"errors"
	"slices"
	"sync"
)

// slots hands out slots, and holds each until a view names it or its snapshot is discarded. Every
// commit saves the last one, so no slot with data is ever handed out again. Only live.go says which are in use.
type slots struct {
	// mu is taken after Store.mu.
	mu   sync.Mutex
	last slot
	// staged has the slots of snapshots. A slot's value is false once it has been claimed.
	staged map[slot]bool
	// allocated has the slots of empty shards, until their commit.
	allocated map[slot]bool
	// loose are those that may have data and no shard, until the tidier has tainted their segments. Commits save them too.
	loose []slot
	// pinned has the slot of each open snapshot, and of each other reading by cursors. Its shard may have left since.
	pinned []slot
}

func (s *slots) allocate() slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	s.allocated[s.last] = true
	return s.last
}

func (s *slots) toSave() (last slot, loose []slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last, slices.Clone(s.loose)
}

// stage returns a new slot, for a snapshot.
func (s *slots) stage() slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	s.staged[s.last], s.loose = true, append(s.loose, s.last)
	return s.last
}

func (s *slots) anyStaged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.staged) > 0
}

// claim gives its caller the sole right to install or discard a staged snapshot. The slot stays in use.
func (s *slots) claim(slot slot) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.staged[slot] {
		return errors.New("the staged snapshot was already used or discarded")
	}
	s.staged[slot] = false
	return nil
}

// vacate ends the use of a claimed slot.
func (s *slots) vacate(slot slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.staged, slot)
}

// handOver lets go of the slots that shards now have. The caller holds Store.mu, under which it has published their view.
func (s *slots) handOver(to map[uint32]tenancy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range to {
		delete(s.staged, t.slot)
		delete(s.allocated, t.slot)
	}
}

// leave comes before the commit that takes a slot from its shard.
func (s *slots) leave(slot slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loose = append(s.loose, slot)
}

// pin notes that cursors read a slot, until unpin.
func (s *slots) pin(slot slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pinned = append(s.pinned, slot)
}

func (s *slots) unpin(slot slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(s.pinned, slot)
	s.pinned = slices.Delete(s.pinned, at, at+1)
}

// takeVacated returns in order the slots that have gone out of use since its last call. The caller holds Store.writing.
func (s *slots) takeVacated(live *liveSlots) (vacated []slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	vacated = slices.DeleteFunc(slices.Clone(s.loose), live.mayHave)
	s.loose = slices.DeleteFunc(s.loose, func(slot slot) bool { return slot <= live.last && !anyBetween(live.staged, slot, slot) })
	slices.Sort(vacated)
	return vacated
}
