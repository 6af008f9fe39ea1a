package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// sorter puts writes in order of a name, and those of one name in the order that they
// were added. It sorts by seven bytes of the names at a time, and by counting, since
// the processor guesses half of all comparisons wrong.
type sorter struct {
	// bytewise is for the order of keys. Otherwise it is that of compareNames.
	bytewise bool
	// names has each name as appendName encodes it, and then a word of zeros.
	names        []byte
	items, spare []sortItem
}

type sortItem struct {
	// word has the part of the name that is being sorted by, and then how many bytes there are from its start on, up to wordSize.
	word          uint64
	start, number uint32
}

const wordSize = 8

func (s *sorter) reset() { s.names, s.items = s.names[:0], s.items[:0] }

func (s *sorter) add(name []byte, number int) {
	if len(s.items) == cap(s.items) {
		// Append grows a long slice by only a quarter, and would copy a hot shard's five times over.
		s.names, s.items = doubled(s.names), doubled(s.items)
	}
	s.items = append(s.items, sortItem{start: uint32(len(s.names)), number: uint32(number)})
	s.names = binary.BigEndian.AppendUint64(appendName(s.names, name), 0)
}

func doubled[T any](s []T) []T { return slices.Grow(s, len(s)) }

// each visits the writes in order, and says which is the last of its name.
func (s *sorter) each(visit func(number int, last bool)) {
	depth := uint32(0)
	if s.bytewise {
		depth = 2
	}
	s.spare = slices.Grow(s.spare[:0], len(s.items))
	s.sortFrom(depth, s.items, visit)
}

// sortFrom sorts and visits writes whose names agree up to a depth.
func (s *sorter) sortFrom(depth uint32, items []sortItem, visit func(number int, last bool)) {
	for i, item := range items {
		left := 2 + uint32(binary.BigEndian.Uint16(s.names[item.start:])) - depth
		items[i].word = binary.BigEndian.Uint64(s.names[item.start+depth:])&^0xff | uint64(min(left, wordSize))
	}
	sortByWord(items, s.spare[:len(items)])
	for len(items) > 0 {
		same := 1
		for same < len(items) && items[same].word == items[0].word {
			same++
		}
		if same > 1 && byte(items[0].word) == wordSize {
			s.sortFrom(depth+wordSize-1, items[:same], visit)
		} else {
			for i, item := range items[:same] {
				visit(int(item.number), i == same-1)
			}
		}
		items = items[same:]
	}
}

// fewItems are quicker to sort by insertion.
const fewItems = 12

// sortByWord is a stable radix sort. It goes by the first byte in which the words differ.
func sortByWord(items, spare []sortItem) {
	if len(items) <= fewItems {
		for i := 1; i < len(items); i++ {
			item, at := items[i], i
			for ; at > 0 && items[at-1].word > item.word; at-- {
				items[at] = items[at-1]
			}
			items[at] = item
		}
		return
	}
	var differ uint64
	for i := range items {
		differ |= items[i].word ^ items[0].word
	}
	if differ == 0 {
		return
	}
	shift := (bits.Len64(differ) - 1) & 56
	// The bits that never differ narrow the range of that byte.
	lowest := int(byte((items[0].word &^ differ) >> shift))
	highest := lowest | int(byte(differ>>shift))
	var next [256]uint32
	for i := range items {
		next[byte(items[i].word>>shift)]++
	}
	for digit, sum := lowest, uint32(0); digit <= highest; digit++ {
		next[digit], sum = sum, sum+next[digit]
	}
	for _, item := range items {
		at := &next[byte(item.word>>shift)]
		spare[*at] = item
		*at++
	}
	copy(items, spare)
	start := uint32(0)
	for _, end := range next[lowest : highest+1] {
		if end-start > 1 {
			sortByWord(items[start:end], spare[start:end])
		}
		start = end
	}
}
