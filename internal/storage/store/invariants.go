package store

import (
	"fmt"
	"math"
	"slices"
)

// assertNoNewHoles checks invariant 11 wherever an edit could break it, before the edit is durable. The caller holds s.writing.
// It leaves damage and failed reads to the store's ordinary means.
func (s *Store) assertNoNewHoles(next *view, e *edit) {
	changed := those(slices.Concat(e.added, e.removed), func(in *segment) bool { return in.level != recordsLevel })
	if len(changed) == 0 {
		return
	}
	part, slots := hull(changed), slices.Sorted(slices.Values(append(next.wholeSlots(), s.live().staged...)))
	tree := next.treeWithin(part)
	if len(e.removed) == 0 {
		// The new segments are the newest, so all their pointers are live, and no other pointer has changed.
		tree = those(tree, func(in *segment) bool { return slices.Contains(e.added, in) })
	}
	for _, slot := range s.slotsWithHoles(tree, next.files, part, slots) {
		// A store may have been opened with holes, and a staged snapshot may have been discarded and damaged meanwhile.
		before := s.slotsWithHoles(s.view.treeWithin(slotSpan(slot)), s.view.files, slotSpan(slot), slots)
		if len(before) == 0 && s.live().has(slot) {
			panic(fmt.Sprintf("store: commit %d would leave slot %d with a pointer that finds no events", next.epoch, slot))
		}
	}
}

func (s *Store) slotsWithHoles(tree []*segment, files eventFiles, part span, among []slot) (found []slot) {
	w := pointerWalk{tree: tree, files: files, slots: among, limit: math.MaxInt, did: func(int) error { return nil }}
	_, _ = s.walkPointers(&w, part, func(_ *point, _ []byte, h *hole) error {
		if !slices.Contains(found, h.slot) {
			found = append(found, h.slot)
		}
		return nil
	})
	return found
}
