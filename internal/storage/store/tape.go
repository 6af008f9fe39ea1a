package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/model/entry"
)

const (
	blockSize = 256 << 10
	// extentSize is the memory of an extent in a buffer, with the slack of growing.
	extentSize = 16
)

// spareBlocks saves the collector from a tape's worth of garbage at every checkpoint.
var spareBlocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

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

// A tape has the entries applied to all shards between two checkpoints, end to
// end. Writing in one place keeps Apply in the processor's cache. Entries are
// dealt out to their shards' buffers a block at a time, or sooner for a reader.
type tape struct {
	// size is the memory of the tape, its buffers and their indexes.
	size atomic.Int64
	// holders are the store and its readings. The last to let go frees the blocks for reuse.
	holders atomic.Int32

	mu     sync.Mutex
	blocks blocks
	// used is the bytes written to the last block.
	used    int
	undealt []undealt

	// dealing guards the rest, and each buffer's entries. It is taken before mu.
	dealing sync.Mutex
	// hand is swapped with undealt.
	hand []undealt
	// buffers are by shard, and nil for one without entries.
	buffers []*buffer
}

// An extent is where an entry's writes are.
type extent struct{ block, offset, size uint32 }

type undealt struct {
	shard uint32
	extent
}

// blocks are a tape's memory. What has been written to them does not change while the tape is held.
type blocks [][]byte

func (b blocks) from(at place) []byte {
	block, offset := at.split()
	return b[block][offset:]
}

func (b blocks) writes(e extent) []byte { return b[e.block][e.offset:][:e.size] }

// prefetch touches entries in a loop so short that its waits for memory overlap.
//
//go:noinline
func (b blocks) prefetch(entries []extent) (sum byte) {
	const line, lines = 64, 4
	for _, e := range entries {
		writes := b.writes(e)
		for at := 0; at < lines*line; at += line {
			sum += writes[min(at, len(writes)-1)]
		}
	}
	return sum
}

func newTape() *tape {
	t := &tape{}
	t.holders.Store(1)
	return t
}

func (t *tape) release() {
	if t.holders.Add(-1) > 0 {
		return
	}
	for _, block := range t.blocks {
		if len(block) == blockSize {
			spareBlocks.Put((*[blockSize]byte)(block))
		}
	}
}

func (t *tape) add(shard uint32, writes []byte) {
	// Whoever is dealing already may be a reader, for which a round must not wait.
	if newBlock := t.write(shard, writes); newBlock && t.dealing.TryLock() {
		defer t.dealing.Unlock()
		t.deal()
	}
}

func (t *tape) write(shard uint32, writes []byte) (newBlock bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	newBlock = len(t.blocks) == 0 || t.used+len(writes) > len(t.blocks[len(t.blocks)-1])
	if newBlock {
		t.addBlock(len(writes))
	}
	last := len(t.blocks) - 1
	t.undealt = append(t.undealt, undealt{shard, extent{uint32(last), uint32(t.used), uint32(len(writes))}})
	t.used += copy(t.blocks[last][t.used:], writes)
	return newBlock
}

func (t *tape) addBlock(room int) {
	// The first blocks are small, for a store that is nearly idle.
	size := max(room, min(blockSize, int(t.size.Load())+1<<10))
	if size == blockSize {
		block := spareBlocks.Get().(*[blockSize]byte)[:]
		// This brings the block into the processor's cache far faster than the entries would, one by one.
		clear(block)
		t.blocks = append(t.blocks, block)
	} else {
		t.blocks = append(t.blocks, make([]byte, size))
	}
	t.used = 0
	t.size.Add(int64(size))
}

// deal brings the buffers up to date, and returns blocks that hold all their
// entries. The caller holds t.dealing.
func (t *tape) deal() blocks {
	t.mu.Lock()
	blocks := t.blocks
	t.hand, t.undealt = t.undealt, t.hand[:0]
	t.mu.Unlock()

	for _, e := range t.hand {
		b := t.buffer(e.shard)
		if b == nil {
			b = &buffer{tape: t, entries: make([]extent, 0, 16)}
			t.buffers = append(t.buffers, make([]*buffer, max(0, int(e.shard)+1-len(t.buffers)))...)
			t.buffers[e.shard] = b
		}
		b.entries = append(b.entries, e.extent)
	}
	t.size.Add(int64(len(t.hand) * extentSize))
	return blocks
}

func (t *tape) buffer(shard uint32) *buffer {
	if int(shard) >= len(t.buffers) {
		return nil
	}
	return t.buffers[shard]
}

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

// A backlog is what a buffer held at one moment.
type backlog struct {
	*buffer
	blocks  blocks
	entries []extent
}

// backlog returns a shard's entries so far. If there are none, it has no buffer.
func (t *tape) backlog(shard uint32) backlog {
	t.dealing.Lock()
	defer t.dealing.Unlock()
	blocks := t.deal()
	if b := t.buffer(shard); b != nil {
		return backlog{b, blocks, b.entries}
	}
	return backlog{}
}

// prefetchBatch is how many entries are fetched ahead of their use.
const prefetchBatch = 64

// gather appends the backlog's writes to buf, side by side.
func (b backlog) gather(buf []byte) []byte {
	for batch := range slices.Chunk(b.entries, prefetchBatch) {
		b.blocks.prefetch(batch)
		for _, e := range batch {
			buf = append(buf, b.blocks.writes(e)...)
		}
	}
	return buf
}

// chunks returns the backlog's writes. An ordinary shard's lie all over the tape,
// and are gathered in scratch, where they stay in the processor's cache. A hot
// shard's would not fit there, and copying so much can hold up a collection, and so the node.
func (b backlog) chunks(scratch *[]byte, maxGathered int) []chunk {
	size := 0
	for _, e := range b.entries {
		size += int(e.size)
	}
	if size <= maxGathered {
		*scratch = b.gather((*scratch)[:0])
		return []chunk{*scratch}
	}
	chunks := make([]chunk, len(b.entries))
	for i, e := range b.entries {
		chunks[i] = b.blocks.writes(e)
	}
	return chunks
}

// drop forgets a shard's entries so far.
func (t *tape) drop(shard uint32) {
	t.dealing.Lock()
	defer t.dealing.Unlock()
	t.deal()
	if t.buffer(shard) != nil {
		t.buffers[shard] = nil
	}
}

func (t *tape) shards() (shards []uint32) {
	t.dealing.Lock()
	defer t.dealing.Unlock()
	t.deal()
	for shard, b := range t.buffers {
		if b != nil {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}
