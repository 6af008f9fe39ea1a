package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// slots hands out slots, and knows which are held by staged snapshots. Every
// commit saves the last one, so no slot with data is ever handed out again.
type slots struct {
	mu     sync.Mutex
	last   slot
	staged map[slot]bool
	// loose are those that may have data and no shard, until the tidier has tainted their segments. Commits save them too.
	loose []slot
	// pinned has the slot of each open snapshot, and of each other reading by cursors. Its shard may have left since.
	pinned []slot
}

func (s *slots) allocate() slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	return s.last
}

func (s *slots) toSave() (last slot, loose []slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last, slices.Clone(s.loose)
}

// stage returns a new slot, which stays in use until it is claimed.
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

// busy returns the slots that snapshots are filling, or that cursors are reading.
func (s *slots) busy() []slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.AppendSeq(slices.Clone(s.pinned), maps.Keys(s.staged))
}

// takeVacated returns in order the slots that have gone out of use since its last call. The caller holds Store.writing.
func (s *slots) takeVacated(v *view) (vacated []slot, _ *liveSlots) {
	s.mu.Lock()
	defer s.mu.Unlock()
	live := s.liveLocked(v)
	vacated = slices.DeleteFunc(s.loose, live.has)
	s.loose = slices.Clone(live.staged)
	slices.Sort(vacated)
	return vacated, live
}

// liveSlots are the slots in use at one moment.
type liveSlots struct {
	// keptFrom has for each the lowest seq that it must keep.
	keptFrom map[slot]uint64
	// staged is in order.
	staged []slot
	// highest is the highest keptFrom, and progress changes whenever any of them does.
	highest, progress uint64
}

func (s *slots) live(v *view) *liveSlots {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.liveLocked(v)
}

func (s *slots) liveLocked(v *view) *liveSlots {
	live := &liveSlots{keptFrom: make(map[slot]uint64, len(v.shards)), staged: slices.Sorted(maps.Keys(s.staged))}
	for _, t := range v.shards {
		live.keptFrom[t.slot] = t.keptFrom
		live.highest, live.progress = max(live.highest, t.keptFrom), live.progress+t.keptFrom
	}
	for _, slot := range live.staged {
		live.keptFrom[slot] = 0
	}
	return live
}

func (l *liveSlots) has(slot slot) bool {
	_, ok := l.keptFrom[slot]
	return ok
}

func (l *liveSlots) anyIn(s *segment) bool {
	for slot := range l.keptFrom {
		if s.overlaps(slotSpan(slot)) {
			return true
		}
	}
	return false
}

func (l *liveSlots) vacatedShare(s *segment) float64 {
	return s.shareOf(func(item sample) bool { return !l.has(item.slot) })
}

// keeper returns a test of whether an item must be kept. It is quickest for items in order of slot.
func (l *liveSlots) keeper() func(slot, uint64) bool {
	last, keptFrom, live := noSlot, uint64(0), false
	return func(slot slot, seq uint64) bool {
		if slot != last {
			last = slot
			keptFrom, live = l.keptFrom[slot]
		}
		return live && seq >= keptFrom
	}
}

// anyBetween reports whether some sorted slots have one from first to last.
func anyBetween(sorted []slot, first, last slot) bool {
	at, _ := slices.BinarySearch(sorted, first)
	return at < len(sorted) && sorted[at] <= last
}
