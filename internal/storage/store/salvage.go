package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/legacy"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A bad block costs only the shards whose packs were in it. Whoever meets one gives its table
// a second name, and the store fails. The next Open reads all of that table, and marks those shards as lost.
// Nothing reads a lost shard but merges and the scrub, which pass over its bad packs.
//
// The second name keeps the table on the disk until no shard is lost.
//
// A shard that has lost only events, or pointers to them, still has all its heads and completion records. An empty file
// says so, and it then counts as a shard with holes (remains.go). Nothing passes over worse damage to it until that file is gone.
const (
	suspectPrefix = "damaged-"
	// suspectSlot names an empty file, for a bad block in an older layout.
	suspectSlot = suspectPrefix + "slot-%d"
)

// remainsOfSlot names the empty file for each kind of remains.
var remainsOfSlot = map[remains]string{allButEvents: "bad-tree-events-in-slot-%d", allButEventFiles: "bad-events-in-slot-%d"}

// blame makes the store fail if err is damage, and returns the error for the store's caller.
func (s *Store) blame(err error) error {
	var naming error
	if damage, ok := errors.AsType[*table.Damage](err); ok {
		naming = s.fs.Link(s.tables.Path(damage.Number), s.fs.PathJoin(s.dir, suspectPrefix+table.Name(damage.Number)))
	} else if damage, ok := errors.AsType[*legacy.Damage](err); ok {
		naming = s.createEmpty(fmt.Sprintf(suspectSlot, damage.Slot))
	} else if h, ok := errors.AsType[*hole](err); ok {
		naming = s.createEmpty(fmt.Sprintf(holesInSlot, h.slot))
	} else {
		return err
	}
	if naming == nil || errors.Is(naming, fs.ErrExist) {
		naming = durable.SyncOn(s.fs, s.dir)
	}
	err = errors.Join(fmt.Errorf("%w: %s: %v", state.ErrBadBlock, s.dir, err), naming)
	s.failure.report(err)
	return err
}

// createEmpty leaves the sync of the folder to its caller.
func (s *Store) createEmpty(name string) error {
	file, err := s.fs.Create(s.fs.PathJoin(s.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func mayHold(damage *table.Damage, slot slot) bool {
	return keySlot(damage.From) <= slot && slot <= keySlot(damage.To)
}

// harmless reports whether err is damage to nothing but slots that are lost or vacated, and that nobody still reads.
func (s *Store) harmless(err error) bool {
	damage, ok := errors.AsType[*table.Damage](err)
	if !ok {
		return false
	}
	live := s.live()
	expecting := live.view.slotsOf(func(t tenancy) bool {
		return t.remains != noRemains && mayHold(damage, t.slot) && live.view.remainsDespite(damage.Number, t.slot) >= t.remains
	})
	inUse := slices.Concat(live.view.soundSlots(), live.staged, live.pinned, live.view.lostSlotsWithRemains())
	inUse = slices.DeleteFunc(inUse, func(slot slot) bool { return anyBetween(expecting, slot, slot) })
	return !slices.ContainsFunc(inUse, func(slot slot) bool { return mayHold(damage, slot) })
}

// soundSlots returns in order those of the shards that are not lost.
func (v *view) soundSlots() []slot { return v.slotsOf(func(t tenancy) bool { return !t.lost }) }

func (v *view) lostSlotsWithRemains() []slot {
	return v.slotsOf(func(t tenancy) bool { return t.remains != noRemains })
}

// wholeSlots also leaves out those that are known to have holes.
func (v *view) wholeSlots() []slot { return v.slotsOf(tenancy.isWhole) }

func (v *view) slotsOf(counts func(tenancy) bool) (slots []slot) {
	for _, t := range v.shards {
		if counts(t) {
			slots = append(slots, t.slot)
		}
	}
	slices.Sort(slots)
	return slots
}

// salvage marks the shards that the suspects have lost, in a view that is not yet in use.
func (s *Store) salvage(names []string) error {
	s.salvaged = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, suspectPrefix) })
	for shard, t := range s.view.shards {
		for _, left := range [...]remains{allButEventFiles, allButEvents} { // After a crash there may be both files.
			if t.lost && slices.Contains(names, fmt.Sprintf(remainsOfSlot[left], t.slot)) {
				t.remains, t.hasHoles = left, true
				s.view.shards[shard] = t
			}
		}
	}
	if len(s.salvaged) == 0 {
		return s.noteRemains(names)
	}
	sound := len(s.view.soundSlots())
	for _, in := range s.view.all() {
		for _, t := range in.tables() {
			if !slices.Contains(s.salvaged, suspectPrefix+table.Name(t.Number)) {
				continue
			}
			err := checkTable(t, nil, func(damage *table.Damage) bool {
				s.view.markLost(func(slot slot) bool { return mayHold(damage, slot) }, t.Number)
				return true
			})
			if err != nil {
				return err
			}
		}
	}
	if err := s.salvageOld(); err != nil {
		return err
	}
	if lost := sound - len(s.view.soundSlots()); lost > 0 {
		s.log.Warn("a block of the store cannot be read, so its shards will be copied from other nodes", "shards", lost)
	}
	if err := s.noteRemains(names); err != nil {
		return err
	}
	return s.forgetSalvaged()
}

// noteRemains makes the folder, which has some names, agree with the view. That is durable before any merge runs.
func (s *Store) noteRemains(names []string) error {
	stale := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, notTree := fmt.Sscanf(name, remainsOfSlot[allButEvents], new(slot))
		_, notFiles := fmt.Sscanf(name, remainsOfSlot[allButEventFiles], new(slot))
		return notTree != nil && notFiles != nil
	})
	changed := false
	for _, shard := range slices.Sorted(maps.Keys(s.view.shards)) {
		t := s.view.shards[shard]
		if t.remains == noRemains {
			continue
		}
		name := fmt.Sprintf(remainsOfSlot[t.remains], t.slot)
		if at := slices.Index(stale, name); at >= 0 {
			stale = slices.Delete(stale, at, at+1)
		} else if err := s.createEmpty(name); err != nil {
			return err
		} else {
			changed = true
		}
	}
	if err := s.remove(stale); err != nil || !changed && len(stale) == 0 {
		return err
	}
	return durable.SyncOn(s.fs, s.dir)
}

// salvageOld reads each suspect slot of an older layout, and those that follow it for as long as they fail too.
func (s *Store) salvageOld() error {
	failing := false
	for _, tried := range s.view.soundSlots() {
		if !failing && !slices.Contains(s.salvaged, fmt.Sprintf(suspectSlot, tried)) {
			continue
		}
		old := those(append(s.view.ofSlot(tried), s.view.recordsOf(tried, 0)...), func(in *segment) bool { return in.old != nil })
		all := &snapshot{reading: reading{store: s, tenancy: tenancy{slot: tried}, segments: old}}
		out := newFrameWriter(io.Discard, s.sizes.frame)
		err := errors.Join(all.writeRecords(out), all.writeRows(out))
		if _, failing = errors.AsType[*legacy.Damage](err); failing {
			s.view.markLost(func(slot slot) bool { return slot == tried }, 0)
		} else if err != nil {
			return err
		}
	}
	s.old.slots = s.view.soundSlots()
	return nil
}

// markLost takes the number of the bad table, or 0 for one of an older layout.
func (v *view) markLost(isLost func(slot) bool, bad uint64) {
	for shard, t := range v.shards {
		if isLost(t.slot) {
			if left := v.remainsDespite(bad, t.slot); !t.lost || left < t.remains {
				t.remains = left
			}
			t.hasHoles = t.hasHoles || t.remains != noRemains
			t.lost = true
			v.shards[shard] = t
		}
	}
}

// forgetSalvaged deletes the suspects that Open has dealt with, unless they may be the best copy of something.
func (s *Store) forgetSalvaged() error {
	salvaged := s.salvaged
	if len(salvaged) == 0 || s.view.anyLost() {
		return nil
	}
	s.salvaged = nil
	return s.remove(salvaged)
}
