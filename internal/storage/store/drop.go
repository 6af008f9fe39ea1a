package store

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// A history that is trimmed or deleted loses whole stretches, which leave litter as an erased
// record's do. A stretch that is trimmed in part stays: that is at most a pack for each history.

// drops has, for some of a record's histories, the position below which the events on the disk go.
type drops map[string]uint64

// A drop is an entry.Drop of the record whose events are being gathered. It follows so many of them.
type drop struct {
	field   []byte
	before  uint64
	follows int
}

func (b *batch) gatherDrop(field []byte, before uint64) {
	if before > 1 { // No owner logs less, but a snapshot may come from anywhere.
		b.drops = append(b.drops, drop{field, before, len(b.events)})
	}
}

// applyDrops removes each gathered event that a later drop covers, and returns the sum of the drops.
// It goes backwards and only once, as a feed of fixed length has a drop in every write.
func (b *batch) applyDrops() drops {
	sum, rest, kept := drops{}, b.drops, len(b.events)
	for i := len(b.events); i >= 0; i-- {
		if i < len(b.events) && b.events[i].position >= sum[string(b.events[i].field)] {
			kept--
			b.events[kept] = b.events[i]
		}
		for ; len(rest) > 0 && rest[len(rest)-1].follows == i; rest = rest[:len(rest)-1] {
			if d := rest[len(rest)-1]; d.before > sum[string(d.field)] {
				sum[string(d.field)] = d.before
			}
		}
	}
	b.events, b.drops = slices.Delete(b.events, 0, kept), b.drops[:0]
	return sum
}

// noteDrops finds what a record's drops remove from the disk.
func (b *batch) noteDrops(key []byte, drops drops) (before past) {
	b.lookBack(key, func(old *head) error {
		early, err := parseStretches(old.stretches)
		if err != nil {
			return err
		}
		old.stretches = nil
		for _, s := range early {
			if s.last() < drops[string(s.field)] {
				b.noteHole(s)
				before.kept = old
			} else {
				old.stretches = s.appendTo(old.stretches)
			}
		}
		inOrder := func(a, b string) int { return compareNames([]byte(a), []byte(b)) }
		for _, field := range slices.SortedFunc(maps.Keys(drops), inOrder) {
			at := func(position uint64) []byte { return stretchKey(nil, b.slot, string(key), field, position) }
			// Below the last trim there are only tombstones, which each later one would have to pass again.
			from := uint64(0)
			if drops[field] != entry.All {
				from = min(fields.HistoryOf(old.value, field, 0).First, drops[field])
			}
			if err := b.removeLate(at(from), at(drops[field]), &before); err != nil {
				return err
			}
		}
		return nil
	})
	return before
}
