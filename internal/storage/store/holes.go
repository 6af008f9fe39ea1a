package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A hole is some consecutive events that a live pointer stands for, and that no event file has. No checksum shows one,
// so the scrub follows all pointers, and so does the receiver of a snapshot. See journal/holes.md.
//
// A hole costs only its shard. Whoever meets one creates an empty file that names the slot, and the store fails.
// The next Open reports the shard as lost, so that it is copied from another replica. Unlike a shard with a bad block,
// it still has all its heads and completion records, and so a forced recovery can take it if no replica is whole.
//
// Only the scrub can go on after a hole. It leaves the choice of when to give that shard up to Config.OnHoles.
type hole struct {
	slot        slot
	first, last uint64
}

// HoleMessage is in the error for any hole.
const HoleMessage = "an event file lacks events that the tree points to"

func (h *hole) Error() string { return fmt.Sprintf("%s, in slot %d", HoleMessage, h.slot) }

const (
	holesInSlot  = "holes-in-slot-%d"
	holesWarning = "the store lacks events of some shards, so those will be copied from other nodes"
)

// noteHoles marks the shards that such files name, in a view that is not yet in use. It returns the files whose slots have gone.
func (s *Store) noteHoles(names []string) (stale []string) {
	stale = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, err := fmt.Sscanf(name, holesInSlot, new(slot))
		return err != nil
	})
	if len(stale) == 0 {
		return nil
	}
	var harmed []uint32
	for shard, t := range s.view.shards {
		if at := slices.Index(stale, fmt.Sprintf(holesInSlot, t.slot)); at >= 0 {
			t.hasHoles, t.givenUp = true, true
			s.view.shards[shard], harmed, stale = t, append(harmed, shard), slices.Delete(stale, at, at+1)
		}
	}
	if slices.Sort(harmed); len(harmed) > 0 {
		s.log.Warn(holesWarning, "shards", harmed)
	}
	return stale
}

// Damaged returns in order the shards that wait to be replaced.
func (s *Store) Damaged() (shards []uint32) {
	for shard, t := range s.current().shards {
		if t.awaitsReplacement() {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// LacksOnlyEvents reports whether a shard waits to be replaced, and lacks nothing but events.
func (s *Store) LacksOnlyEvents(shard uint32) bool {
	t := s.current().shards[shard]
	return t.awaitsReplacement() && t.hasRemains()
}

// IsWhole reports whether a shard has no known damage.
func (s *Store) IsWhole(shard uint32) bool { return s.current().shards[shard].isWhole() }

// InUseWithHoles returns in order the shards that are known to have holes, and have not been given up.
func (s *Store) InUseWithHoles() (shards []uint32) {
	for shard, t := range s.current().shards {
		if t.isInUseWithHoles() {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// GiveUp makes those of some shards that have holes wait for their replacement, also after a restart. Reads that are under way go on.
func (s *Store) GiveUp(shards []uint32) error {
	return s.exclusively(func() error {
		e := edit{shards: map[uint32]tenancy{}}
		for _, shard := range shards {
			if t := s.view.shards[shard]; t.hasHoles {
				if err := s.createEmpty(fmt.Sprintf(holesInSlot, t.slot)); err != nil {
					return err
				}
				t.givenUp = true
				e.shards[shard] = t
			}
		}
		if err := durable.SyncOn(s.fs, s.dir); err != nil {
			return err
		}
		return s.commit(&e)
	})
}

// bearHoles notes that some slots have holes, so that sweeps and later searches pass over them.
func (s *Store) bearHoles(slots []slot) error {
	e := edit{shards: map[uint32]tenancy{}}
	err := s.exclusively(func() error {
		for shard, t := range s.view.shards {
			if t.hasHoles = true; anyBetween(slots, t.slot, t.slot) {
				e.shards[shard] = t
			}
		}
		return s.commit(&e)
	})
	if err != nil {
		return err
	}
	harmed := slices.Sorted(maps.Keys(e.shards))
	s.log.Warn(holesWarning, "shards", harmed, "cause", HoleMessage)
	for _, shard := range harmed {
		s.onHoles(shard, false)
	}
	return nil
}

// A holeVisitor is told of holes in the order of their records.
type holeVisitor func(record *point, field []byte, h *hole) error

// EachHole visits in order the saved events that a shard lacks. It calls pulse every so often, and ends if that fails.
func (s *Store) EachHole(shard uint32, pulse func() error, visit func(key, field string, first, last uint64) error) error {
	its := s.current().shards[shard].slot
	return s.followPointers(slotSpan(its), func(*liveSlots) []slot { return []slot{its} }, func(int) error { return pulse() },
		func(record *point, field []byte, h *hole) error {
			return visit(string(record.key), string(field), h.first, h.last)
		})
}

// CheckCopy follows the pointers of a staged snapshot, and discards it after any error. A hole there does not make the store fail.
// It calls pulse every so often, and ends if that fails.
func (s *Store) CheckCopy(data state.Staged, pulse func() error) error {
	copied := data.(*staged)
	if !copied.hasPointers {
		return nil
	}
	err := s.followPointers(slotSpan(copied.slot), (*liveSlots).wholeSlots, func(int) error { return pulse() },
		func(_ *point, _ []byte, h *hole) error { return fmt.Errorf("checking the new copy: %v", h) })
	if err != nil {
		copied.Discard()
	}
	return err
}

// searchForHoles follows all pointers. It finds all the shards that have holes before it makes the store fail, so that one restart is enough.
func (s *Store) searchForHoles(readers int, newThrottle func() *throttle) error {
	var mu sync.Mutex
	found := map[slot]*hole{}
	note := func(_ *point, _ []byte, h *hole) error {
		mu.Lock()
		defer mu.Unlock()
		found[h.slot] = h
		return nil
	}
	err := shareOut(s.current().parts(), readers, func(queue <-chan span) error {
		throttle := newThrottle()
		for part := range queue {
			if err := s.followPointers(part, func(l *liveSlots) []slot { return l.view.wholeSlots() }, throttle.read, note); err != nil {
				return err
			}
		}
		return nil
	})
	// Cursors have passed over any damage to the shards that have left meanwhile.
	harmed := slices.DeleteFunc(s.current().wholeSlots(), func(slot slot) bool { return found[slot] == nil })
	if err != nil || len(harmed) == 0 {
		return err
	} else if s.onHoles != nil {
		return s.bearHoles(harmed)
	}
	for _, slot := range harmed[1:] {
		if err := s.createEmpty(fmt.Sprintf(holesInSlot, slot)); err != nil {
			return err
		}
	}
	return s.blame(found[harmed[0]])
}

// parts divides all records at the ends of the bottom cells.
func (v *view) parts() (parts []span) {
	var start point
	for _, c := range v.levels[bottomLevel] {
		parts, start = append(parts, span{start, c.end}), c.end
	}
	return append(parts, span{start, point{slot: noSlot}})
}

// followPointers visits the holes that some slots have in a span. It tells did of its work, in bytes. The walk can
// be long, so it holds the segments of one view for only a short part, and each part picks its slots anew.
func (s *Store) followPointers(rest span, pick func(*liveSlots) []slot, did func(int) error, visit holeVisitor) error {
	for rest.start.compare(rest.end) < 0 {
		live, part, held := s.holdFirstPart(rest, func(v *view, part span) []*segment {
			return append(v.treeWithin(part), v.files.within(part)...)
		})
		w := pointerWalk{tree: those(held, (*segment).inTree), files: live.view.files, slots: pick(live), limit: s.sizes.fullCell() / 4, did: did}
		w.withGaps = live.view.slotsOf(func(t tenancy) bool { return t.remains == allButEvents })
		end, err := s.walkPointers(&w, part, visit)
		err = s.blame(err)
		if s.release(held); err != nil {
			return err
		}
		rest.start = end
	}
	return nil
}

// A pointerWalk has segments and files of one view, which its maker holds.
type pointerWalk struct {
	tree  []*segment
	files eventFiles
	// slots are in order. So are withGaps, which may also lack events that nothing points to.
	slots, withGaps []slot
	// limit is the work after which it ends at the next record.
	limit int
	did   func(int) error
}

// walkPointers returns the record at which the next walk must begin.
func (s *Store) walkPointers(w *pointerWalk, part span, visit holeVisitor) (end point, _ error) {
	events := s.newResolver(w.files, part.end)
	defer events.close()
	done, untold := 0, 0
	count := func(work int) error {
		if done, untold = done+work, untold+work; untold < s.sizes.glance {
			return nil
		}
		work, untold = untold, 0
		return w.did(work)
	}
	var record *point
	var field []byte
	found := func(some *stretch) error { return count(len(some.events)) }
	missing := func(h *hole) error { return visit(record, field, h) }
	follow := func(next *stretch) error {
		field = next.field
		return events.resolveAround(record, next, found, missing)
	}
	end = part.end
	err := s.eachRow(w.tree, part, withEvents, func(sum *row) error {
		if done > w.limit {
			end = point{sum.slot, slices.Clone(sum.key)}
			return errEnough
		}
		if err := count(len(sum.value) + itemWeight); err != nil || !anyBetween(w.slots, sum.slot, sum.slot) {
			return err
		}
		if record = &sum.point; anyBetween(w.withGaps, sum.slot, sum.slot) {
			return sum.eachStretchOrGap(follow, func(field []byte, h *hole) error { return visit(record, field, h) })
		}
		return sum.eachStretch(follow)
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return end, err
}
