package list

import (
	"slices"
	"sort"
)

// pastText is above every key that a client can name, as no text has this byte.
const pastText = "\xff"

// An item is a record as an encoded api.Record, which is empty if it must be read alone.
type item struct {
	key    string
	record []byte
}

func (it item) size() int { return len(it.key) + len(it.record) }

// A page keeps the first of the items that it is given, in any order.
type page struct {
	// limit bounds the items, and room their bytes unless there is only one.
	limit, room int

	items []item
	size  int
	// through is the page's end. If more is set, there may be records after it.
	through string
	more    bool
}

func (p *page) add(it item) {
	if it.key > p.through {
		return
	}
	at := sort.Search(len(p.items), func(i int) bool { return p.items[i].key > it.key })
	p.items, p.size = slices.Insert(p.items, at, it), p.size+it.size()
	for len(p.items) > 1 && (len(p.items) > p.limit || p.size > p.room) {
		p.endAt(p.items[len(p.items)-2].key)
	}
}

func (p *page) endAt(key string) {
	p.through, p.more = min(p.through, key), true
	for last := len(p.items) - 1; last >= 0 && p.items[last].key > key; last-- {
		p.items, p.size = p.items[:last], p.size-p.items[last].size()
	}
}

// merge takes a page of other shards.
func (p *page) merge(other *page) {
	if other.more {
		p.endAt(other.through)
	}
	for _, it := range other.items {
		p.add(it)
	}
}
