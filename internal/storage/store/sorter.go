package store

import (
	"encoding/binary"
	"slices"
)

// sorter puts writes in order of a name, and those of one name in the order
// that they were added. It sorts plain integers, which is several times faster
// than comparing names: each is four bytes of a name, and then the write's number.
type sorter struct {
	// names has each name as appendName encodes it, so none is a prefix of another.
	names []byte
	items []sortItem
	order []uint64
}

type sortItem struct {
	start, end uint32
	at         place
}

func (s *sorter) reset() {
	s.names, s.items, s.order = s.names[:0], s.items[:0], s.order[:0]
}

func (s *sorter) add(name []byte, at place) {
	if len(s.items) == cap(s.items) {
		// Append grows a long slice by only a quarter, and would copy a hot shard's five times over.
		s.names, s.items, s.order = doubled(s.names), doubled(s.items), doubled(s.order)
	}
	start := len(s.names)
	s.names = appendName(s.names, name)
	s.order = append(s.order, uint64(len(s.items)))
	s.items = append(s.items, sortItem{uint32(start), uint32(len(s.names)), at})
}

func doubled[T any](s []T) []T { return slices.Grow(s, len(s)) }

// each visits the writes in order, and says which is the last of its name.
func (s *sorter) each(visit func(at place, last bool)) {
	if len(s.order) > 0 {
		s.names = append(s.names, 0, 0, 0, 0) // Four bytes can now be read anywhere in a name.
		s.sortFrom(0, s.order, visit)
	}
}

// sortFrom sorts and visits writes whose names agree in their first depth bytes.
// After the first step that includes their lengths.
func (s *sorter) sortFrom(depth uint32, order []uint64, visit func(at place, last bool)) {
	if first := s.items[uint32(order[0])]; len(order) == 1 || first.start+depth >= first.end {
		for i, number := range order {
			visit(s.items[uint32(number)].at, i == len(order)-1)
		}
		return
	}
	for i, number := range order {
		item := &s.items[uint32(number)]
		part := binary.BigEndian.Uint32(s.names[item.start+depth:])
		if left := item.end - item.start - depth; left < 4 {
			part &^= 1<<(32-8*left) - 1
		}
		order[i] = uint64(part)<<32 | uint64(uint32(number))
	}
	slices.Sort(order)
	for len(order) > 0 {
		same := 1
		for same < len(order) && order[same]>>32 == order[0]>>32 {
			same++
		}
		s.sortFrom(depth+4, order[:same], visit)
		order = order[same:]
	}
}
