package store

import (
	"iter"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A buffer is one shard's part of a tape.
type buffer struct {
	tape    *tape
	entries []extent

	// indexing guards the rest.
	indexing sync.Mutex
	// seen is the longest backlog that was searched. Every search covers it all,
	// so none can miss a write that came before one that another has found.
	seen    backlog
	indexes [indexKinds]index
	scratch entry.Write
}

// empty leaves a buffer, which may be nil, with room for about as many entries as it had.
func (b *buffer) empty() {
	switch {
	case b == nil:
	case len(b.entries) < cap(b.entries)/4:
		*b = buffer{}
	default:
		// A shard with cold records needs this index on every tape.
		keys := b.indexes[byKey].last
		if *b = (buffer{entries: b.entries[:0]}); len(keys) > 0 {
			clear(keys)
			b.indexes[byKey].last = keys
		}
	}
}

// A backlog is what a buffer held at one moment.
type backlog struct {
	*buffer
	blocks  blocks
	entries []extent
}

// gather appends the backlog's writes to buf, side by side.
func (b backlog) gather(buf []byte) []byte {
	for e := range b.blocks.each(b.entries) {
		buf = append(buf, b.blocks.writes(e)...)
	}
	return buf
}

// appendChunks appends the backlog's entries, where they lie.
func (b backlog) appendChunks(chunks []chunk) []chunk {
	chunks = slices.Grow(chunks, len(b.entries))
	for _, e := range b.entries {
		chunks = append(chunks, b.blocks.writes(e))
	}
	return chunks
}

// blocks are a track's memory. What has been written to them does not change while the tape is held.
type blocks [][]byte

func (b blocks) from(at place) []byte {
	block, offset := at.split()
	return b[block][offset:]
}

func (b blocks) writes(e extent) []byte { return b[e.block][e.offset:][:e.size] }

// prefetchDistance is how many entries are fetched ahead of their use. A shard's lie all over its track.
const prefetchDistance = 8

// each yields entries whose writes are on their way to the processor's cache.
func (b blocks) each(entries []extent) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		fetched := 0
		for i, e := range entries {
			for ; fetched < min(i+prefetchDistance, len(entries)); fetched++ {
				prefetch.Slice(b.writes(entries[fetched]))
			}
			if !yield(e) {
				return
			}
		}
	}
}
