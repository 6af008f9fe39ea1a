package store

import (
	"maps"
	"slices"
)

// drops has, for some of a record's histories, the position below which the events on the disk go.
type drops map[string]uint64

func (d drops) cuts() (list cuts) {
	for _, field := range slices.Sorted(maps.Keys(d)) {
		list = append(list, cut{field, d[field]})
	}
	return list
}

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
