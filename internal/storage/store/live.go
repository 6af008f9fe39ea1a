package store

import (
	"fmt"
	"iter"
	"maps"
	"slices"
)

// A slot is in use from when it is handed out until it is vacated, and never again. At first slots holds it, and then
// the view. It passes from the one to the other under Store.mu, and this file alone reads both, under the same lock.
// So no job can take a slot for dead that is only on its way.

// liveSlots are the slots in use at one moment.
type liveSlots struct {
	// view is that of the same moment.
	view *view
	// keptFrom has for each the lowest seq that it must keep.
	keptFrom map[slot]uint64
	// staged is in order.
	staged []slot
	// pinned are those that cursors were reading. They need not be in use.
	pinned []slot
	// last is the latest slot that had been handed out.
	last slot
	// highest is the highest keptFrom, and progress changes whenever any of them does.
	highest, progress uint64
}

func (s *Store) live() *liveSlots {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.liveLocked()
}

// liveLocked is for a caller that holds s.mu.
func (s *Store) liveLocked() *liveSlots {
	held := &s.slots
	held.mu.Lock()
	defer held.mu.Unlock()
	live := &liveSlots{
		view: s.view, keptFrom: make(map[slot]uint64, len(s.view.shards)),
		staged: slices.Sorted(maps.Keys(held.staged)), pinned: slices.Clone(held.pinned), last: held.last,
	}
	for _, t := range s.view.shards {
		live.keptFrom[t.slot] = t.keptFrom
		live.highest, live.progress = max(live.highest, t.keptFrom), live.progress+t.keptFrom
	}
	for _, slot := range slices.AppendSeq(slices.Clone(live.staged), maps.Keys(held.allocated)) {
		live.keptFrom[slot] = 0
	}
	return live
}

// checkStillDead comes before a chore's commit, and fails if the chore has left out anything of a slot that is in use.
func (s *Store) checkStillDead(c *chore) error {
	for slot := range s.live().keptFrom {
		if !c.live.mayHave(slot) || slices.Contains(c.passedOver, slot) {
			return fmt.Errorf("a merge in the store took slot %d for dead, which is in use, so the merge was not committed", slot)
		}
	}
	return nil
}

// mayHave is also true of the slots that have been handed out since.
func (l *liveSlots) mayHave(slot slot) bool { return slot > l.last || l.has(slot) }

// wholeSlots returns in order the slots in use in which every pointer must find its events.
func (l *liveSlots) wholeSlots() []slot {
	return slices.Sorted(slices.Values(append(l.view.wholeSlots(), l.staged...)))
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

// keeping yields in order the first and the last of each range of slots that must keep a seq. A range may have vacated slots too.
func (l *liveSlots) keeping(seq uint64) iter.Seq2[slot, slot] {
	return func(yield func(first, last slot) bool) {
		inUse := slices.Sorted(maps.Keys(l.keptFrom))
		for first := 0; first < len(inUse); first++ {
			end := first
			for end < len(inUse) && l.keptFrom[inUse[end]] <= seq {
				end++
			}
			if end > first && !yield(inUse[first], inUse[end-1]) {
				return
			}
			first = end
		}
	}
}

// anyBetween reports whether some sorted slots have one from first to last.
func anyBetween(sorted []slot, first, last slot) bool {
	at, _ := slices.BinarySearch(sorted, first)
	return at < len(sorted) && sorted[at] <= last
}
