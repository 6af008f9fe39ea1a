package table

import (
	"sync/atomic"
	"unsafe"
)

// page is what reads past the kernel's cache are aligned to.
const page = 4 << 10

func makePages(size int) []byte {
	unaligned := make([]byte, size+page)
	return unaligned[-uintptr(unsafe.Pointer(&unaligned[0]))%page:]
}

// cacheState is what the kernel says of some bytes of a file.
type cacheState int

const (
	// unknown is the answer on other systems than Linux, and before Linux 6.5.
	unknown cacheState = iota
	cached
	uncached
)

// likelyInCache seldom asks the kernel about a table that it has not had of late, since that costs a fifth as much as the read.
func (p Place) likelyInCache() cacheState {
	const trustedAfter, askedEvery = 8, 16
	misses := &p.table.misses
	if count := misses.Add(1); count > trustedAfter && count%askedEvery != 0 {
		return uncached
	}
	state := p.table.inCache(p.offset, p.size)
	if state != uncached {
		misses.Store(0)
	}
	return state
}

// fetched is a pack, or a run of them, on its way from the disk.
type fetched struct {
	Place
	// pages has room for all the pages of the file that the pack touches.
	pages   []byte
	arrived bool
	err     error
}

func (p Place) firstPage() int64 { return p.offset &^ (page - 1) }

func (p Place) pagesSize() int { return (int(p.offset%page) + p.size + page - 1) &^ (page - 1) }

// isCoveredBy is for a read of the pages, which is short at the file's end.
func (p Place) isCoveredBy(read int64) bool { return read >= p.offset%page+int64(p.size) }

func (f *fetched) stored() []byte { return f.pages[f.offset%page:][:f.size] }

// A fetcher reads one batch of packs after another.
type fetcher struct {
	set          *Set
	wanted, last []fetched
	pages        []byte
	queue        queue
}

// want adds to the next batch, and returns where in it the places are.
func (f *fetcher) want(places []Place) (at int) {
	for _, p := range places {
		f.wanted = append(f.wanted, fetched{Place: p})
	}
	return len(f.wanted) - len(places)
}

// fetch reads the batch. The result is good until the next.
func (f *fetcher) fetch() []fetched {
	batch := f.wanted
	f.wanted, f.last = f.last[:0], batch
	f.makeRoom(batch)
	for i := range batch {
		p := &batch[i]
		switch cache := p.likelyInCache(); {
		case cache == cached:
		case cache == uncached && !f.set.asked.again(p.Place) && f.queue.add(i, p):
		case len(batch) > 1:
			p.table.announce(p.offset, p.size)
		}
	}
	f.queue.read(f.set, batch)
	// What is left goes through the file system's interface. So does what has failed, and all errors come from there.
	// The last is likely the last to come, so this order waits least often.
	for i := len(batch) - 1; i >= 0; i-- {
		if p := &batch[i]; !p.arrived {
			p.err = p.table.readAt(p.stored(), p.offset)
		}
	}
	return batch
}

func (f *fetcher) makeRoom(batch []fetched) {
	size := 0
	for i := range batch {
		size += batch[i].pagesSize()
	}
	if size > len(f.pages) {
		f.pages = makePages(size + size/4)
	}
	for i, left := 0, f.pages; i < len(batch); i++ {
		size := batch[i].pagesSize()
		batch[i].pages, left = left[:size], left[size:]
	}
}

// asked has short hashes of the packs that were lately read from the disk. A new one overwrites another.
type asked []atomic.Uint32

// newAsked remembers packs that would fill about a quarter of a budget.
func newAsked(memory int64) asked { return make(asked, memory/(4*page)+1) }

// again notes a pack, and reports whether it was there twice already. On an old store, chance brings one in twenty a second time.
func (a asked) again(p Place) bool {
	hash := (p.table.Number<<40 + uint64(p.offset) + 1) * 0x9e3779b97f4a7c15
	const twice = 1
	short, slot := uint32(hash^hash>>32)&^twice, &a[hash>>32*uint64(len(a))>>32]
	was := slot.Load()
	if was&^twice == short {
		short |= twice
	}
	slot.Store(short)
	return was == short
}
