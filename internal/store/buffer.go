package store

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/entry"
)

// A buffer grows by a quarter at a time, within these bounds.
const (
	minChunkSize = 2 << 10
	maxChunkSize = 256 << 10
)

// A chunk holds encoded writes, whole and in the order of their application.
type chunk struct {
	writes []byte
	// effectsOnly marks writes that a snapshot made up to carry heads and
	// events. They have no completion records.
	effectsOnly bool
}

// A place is a write's chunk and its offset there. Later writes have higher places.
type place uint64

func placeOf(chunk, offset int) place { return place(chunk)<<32 | place(offset) }

func (p place) split() (chunk, offset int) { return int(p >> 32), int(uint32(p)) }

type chunks []chunk

func (c chunks) read(at place, w *entry.Write) {
	chunk, offset := at.split()
	r := entry.ReadWrites(c[chunk].writes[offset:])
	r.Next(w)
}

// walk reads into w each write from a place on, and yields its place.
func (c chunks) walk(from place, w *entry.Write) iter.Seq[place] {
	return func(yield func(place) bool) {
		for chunk, offset := from.split(); chunk < len(c); chunk, offset = chunk+1, 0 {
			writes := c[chunk].writes
			for r := entry.ReadWrites(writes[offset:]); r.Next(w); offset = len(writes) - r.Len() {
				if !yield(placeOf(chunk, offset)) {
					return
				}
			}
		}
	}
}

// end returns the place after the last write.
func (c chunks) end() place {
	if len(c) == 0 {
		return 0
	}
	return placeOf(len(c)-1, len(c[len(c)-1].writes))
}

// A buffer has the writes applied to one shard between two checkpoints.
type buffer struct {
	mu     sync.Mutex
	chunks chunks
	// size is the memory of the chunks and indexes, and is part of total.
	size  int
	total *atomic.Int64

	indexes [indexKinds]index
	scratch entry.Write
}

func (b *buffer) add(writes []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := len(b.chunks) - 1
	if last < 0 || len(b.chunks[last].writes)+len(writes) > cap(b.chunks[last].writes) {
		size := max(min(b.size/4, maxChunkSize), minChunkSize, len(writes))
		b.chunks = append(b.chunks, chunk{writes: slices.Grow([]byte(nil), size)})
		last++
		b.charge(cap(b.chunks[last].writes))
	}
	b.chunks[last].writes = append(b.chunks[last].writes, writes...)
}

func (b *buffer) charge(size int) {
	b.size += size
	b.total.Add(int64(size))
}

// pin returns the writes so far. Their bytes never change.
func (b *buffer) pin() chunks {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.chunks)
}

// buffers has a buffer for each shard that was written between two checkpoints.
type buffers struct {
	byShard sync.Map
	size    atomic.Int64
}

// get returns nil if the shard has no buffer.
func (bs *buffers) get(shard uint32) *buffer {
	found, _ := bs.byShard.Load(shard)
	b, _ := found.(*buffer)
	return b
}

func (bs *buffers) add(shard uint32, writes []byte) {
	b := bs.get(shard)
	if b == nil {
		b = &buffer{total: &bs.size}
		bs.byShard.Store(shard, b)
	}
	b.add(writes)
}

func (bs *buffers) drop(shard uint32) {
	if b := bs.get(shard); b != nil {
		bs.byShard.Delete(shard)
		b.mu.Lock()
		defer b.mu.Unlock()
		bs.size.Add(-int64(b.size))
	}
}

func (bs *buffers) shards() []uint32 {
	var shards []uint32
	for shard := range bs.byShard.Range {
		shards = append(shards, shard.(uint32))
	}
	slices.Sort(shards)
	return shards
}

// Apply implements state.Store.
func (s *Store) Apply(shard uint32, data []byte) {
	r := entry.Read(data)
	switch {
	case r.Err() != nil:
		s.failure.report(damaged("an entry of shard %d: %v", shard, r.Err()))
	case r.Len() > 0:
		s.active.Load().add(shard, data[len(data)-r.Len():])
	}
}

// Buffered implements state.Store.
func (s *Store) Buffered() int64 { return s.active.Load().size.Load() }
