package table

import (
	"container/list"
	"runtime"
	"sync"
	"sync/atomic"
)

// Memory says how a Set's filters and indexes fit their budget, in bytes.
type Memory struct {
	// Needed is for those of all open tables, and Held for those that are loaded.
	Needed, Held, Limit int64
	// Mapped is the part of Held that lies outside Go's heap.
	Mapped int64
}

// budget decides which filters and indexes stay in memory. An index
// pushes out filters, or else other indexes, the longest held first. A filter gets in only if there is room.
type budget struct {
	limit                int64
	needed, held, mapped atomic.Int64

	mu sync.Mutex
	// filters and indexes list the *holdings.
	filters, indexes list.List
	// uncollected bytes were let go since the budget last called for a collection.
	uncollected int64
}

// A holding is a filter's or an index's claim on the budget.
type holding struct {
	size   int64
	forget func()
	among  *list.List
	// place is nil unless the part is held.
	place *list.Element
}

// Memory tells whether the budget is enough.
func (s *Set) Memory() Memory {
	return Memory{s.budget.needed.Load(), s.budget.held.Load(), s.budget.limit, s.budget.mapped.Load()}
}

func (b *budget) fits(size int64) bool { return b.held.Load()+size <= b.limit }

// worthLoading leaves some room, or each new index would push out a filter that was only just read.
func (b *budget) worthLoading(filterSize int64) bool {
	return b.needed.Load() <= b.limit || b.fits(filterSize+b.limit/16)
}

// keepIndex gives a table its index.
func (b *budget) keepIndex(t *Table, x *index) {
	if t.indexSize() > b.limit {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeRoom(t.indexSize(), &b.filters)
	b.makeRoom(t.indexSize(), &b.indexes)
	b.hold(&t.indexHolding)
	t.index.Store(x)
}

// keepFilter gives a table its filter, if that fits. A new table's may push out others: most keys that are asked of it are not in it.
func (b *budget) keepFilter(t *Table, f *filter, isNew bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isNew {
		b.makeRoom(t.filterSize(), &b.filters)
	}
	if b.fits(t.filterSize()) {
		b.hold(&t.filterHolding)
		t.filter.Store(f)
	}
	if h := &t.filterHolding; h.place != nil && f.coarse != nil {
		b.filters.MoveToFront(h.place) // It spares reads only for new keys.
	}
}

func (b *budget) makeRoom(size int64, among *list.List) {
	for !b.fits(size) && among.Len() > 0 {
		b.letGo(among.Front().Value.(*holding))
	}
}

func (b *budget) hold(h *holding) {
	h.place = h.among.PushBack(h)
	b.held.Add(h.size)
	if h.size >= smallestMapping {
		b.mapped.Add(h.size)
	}
}

func (b *budget) letGo(h *holding) {
	if h.place == nil {
		return
	}
	h.among.Remove(h.place)
	h.place = nil
	h.forget()
	b.held.Add(-h.size)
	if h.size < smallestMapping {
		return
	}
	b.mapped.Add(-h.size)
	// The collector does not see mappings, and an idle node that merges may make no other garbage.
	const leastWorthCollecting = 16 << 20
	if b.uncollected += h.size; b.uncollected > max(b.limit/8, leastWorthCollecting) {
		b.uncollected = 0
		go runtime.GC()
	}
}

func (b *budget) open(t *Table) {
	t.indexHolding = holding{size: t.indexSize(), forget: func() { t.index.Store(nil) }, among: &b.indexes}
	t.filterHolding = holding{size: t.filterSize(), forget: func() { t.filter.Store(nil) }, among: &b.filters}
	b.needed.Add(t.indexSize() + t.filterSize())
}

func (b *budget) close(t *Table) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.letGo(&t.indexHolding)
	b.letGo(&t.filterHolding)
	b.needed.Add(-t.indexSize() - t.filterSize())
}
