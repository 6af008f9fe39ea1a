package store

import (
	"cmp"
	"slices"
)

// sorter puts writes in order of a name, and then of place. It copies the
// names side by side, which spares the sort from chasing through the chunks.
type sorter struct {
	names []byte
	items []sortItem
}

type sortItem struct {
	start, end uint32
	at         place
}

func (s *sorter) reset() {
	s.names, s.items = s.names[:0], s.items[:0]
}

func (s *sorter) add(name []byte, at place) {
	start := len(s.names)
	s.names = append(s.names, name...)
	s.items = append(s.items, sortItem{uint32(start), uint32(len(s.names)), at})
}

func (s *sorter) name(item sortItem) []byte { return s.names[item.start:item.end] }

func (s *sorter) sort() []sortItem {
	slices.SortFunc(s.items, func(a, b sortItem) int {
		if order := compareNames(s.name(a), s.name(b)); order != 0 {
			return order
		}
		return cmp.Compare(a.at, b.at)
	})
	return s.items
}
