package store

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A history that is trimmed or deleted loses whole stretches, which leave litter as an erased
// record's do. A stretch that is trimmed in part stays: that is at most a pack for each history.

// drops has, for some of a record's histories, the position below which the events on the disk go.
type drops map[string]uint64

// drop takes an entry.Drop of the record whose events are being gathered.
func (b *batch) drop(field []byte, before uint64) {
	if before <= 1 {
		return // No owner logs that, but a snapshot may come from anywhere.
	}
	b.events = slices.DeleteFunc(b.events, func(e event) bool { return e.position < before && slices.Equal(e.field, field) })
	if b.drops == nil {
		b.drops = drops{}
	}
	b.drops[string(field)] = max(b.drops[string(field)], before)
}

// noteDrops finds what a record's drops remove from the disk.
func (b *batch) noteDrops(key []byte) (before past) {
	b.lookBack(key, func(iter *pebble.Iterator, old *head) error {
		early, err := parseStretches(old.stretches)
		if err != nil {
			return err
		}
		old.stretches = nil
		for _, s := range early {
			if s.last() < b.drops[string(s.field)] {
				b.noteHole(s)
				before.kept = old
			} else {
				old.stretches = s.appendTo(old.stretches)
			}
		}
		inOrder := func(a, b string) int { return compareNames([]byte(a), []byte(b)) }
		for _, field := range slices.SortedFunc(maps.Keys(b.drops), inOrder) {
			at := func(position uint64) []byte { return stretchKey(nil, b.slot, string(key), field, position) }
			if err := b.removeLate(iter, keyRange{at(0), at(b.drops[field])}, &before); err != nil {
				return err
			}
		}
		return nil
	})
	return before
}
