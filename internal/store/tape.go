package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/entry"
)

const (
	blockSize = 256 << 10
	// On the tape, each entry is its shard, the size of its writes, and the writes.
	entryHeaderSize = 4 + 4
	placeSize       = 8
)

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

	mu     sync.Mutex
	blocks blocks
	// used has the bytes written to each block.
	used []int

	// dealing guards the rest, and each buffer's entries. It is taken before mu.
	dealing sync.Mutex
	dealt   place
	buffers map[uint32]*buffer
}

// blocks are a tape's memory. What has been written to them never changes.
type blocks [][]byte

func (b blocks) from(at place) []byte {
	block, offset := at.split()
	return b[block][offset:]
}

func (b blocks) entry(at place) (shard uint32, writes []byte) {
	data := b.from(at)
	return binary.LittleEndian.Uint32(data), data[entryHeaderSize:][:binary.LittleEndian.Uint32(data[4:])]
}

func newTape() *tape { return &tape{buffers: map[uint32]*buffer{}} }

func (t *tape) add(shard uint32, writes []byte) {
	if newBlock := t.write(shard, writes); newBlock {
		t.dealing.Lock()
		defer t.dealing.Unlock()
		t.deal()
	}
}

func (t *tape) write(shard uint32, writes []byte) (newBlock bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, size := len(t.blocks)-1, entryHeaderSize+len(writes)
	if newBlock = last < 0 || t.used[last]+size > len(t.blocks[last]); newBlock {
		// The first blocks are small, for a store that is nearly idle.
		block := make([]byte, max(size, min(blockSize, int(t.size.Load())+1<<10)))
		t.blocks, t.used, last = append(t.blocks, block), append(t.used, 0), last+1
		t.size.Add(int64(len(block)))
	}
	room := t.blocks[last][t.used[last]:]
	binary.LittleEndian.PutUint32(room, shard)
	binary.LittleEndian.PutUint32(room[4:], uint32(len(writes)))
	copy(room[entryHeaderSize:], writes)
	t.used[last] += size
	return newBlock
}

// deal brings the buffers up to date, and returns blocks that hold all their
// entries. The caller holds t.dealing.
func (t *tape) deal() blocks {
	first, offset := t.dealt.split()
	t.mu.Lock()
	blocks, used := t.blocks, append(make([]int, 0, 2), t.used[first:]...)
	t.mu.Unlock()

	count := 0
	for i, end := range used {
		for ; offset < end; count++ {
			at := placeOf(first+i, offset)
			shard, writes := blocks.entry(at)
			b := t.buffers[shard]
			if b == nil {
				b = &buffer{tape: t}
				t.buffers[shard] = b
			}
			b.entries = append(b.entries, at)
			offset += entryHeaderSize + len(writes)
		}
		t.dealt, offset = placeOf(first+i, end), 0
	}
	t.size.Add(int64(count * placeSize))
	return blocks
}

// A buffer is one shard's part of a tape.
type buffer struct {
	tape    *tape
	entries []place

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
	entries []place
}

// backlog returns a shard's entries so far. If there are none, it has no buffer.
func (t *tape) backlog(shard uint32) backlog {
	t.dealing.Lock()
	defer t.dealing.Unlock()
	blocks := t.deal()
	if b := t.buffers[shard]; b != nil {
		return backlog{b, blocks, b.entries}
	}
	return backlog{}
}

// gather appends the backlog's writes to buf, side by side.
func (b backlog) gather(buf []byte) []byte {
	for _, at := range b.entries {
		_, writes := b.blocks.entry(at)
		buf = append(buf, writes...)
	}
	return buf
}

// drop forgets a shard's entries so far.
func (t *tape) drop(shard uint32) {
	t.dealing.Lock()
	defer t.dealing.Unlock()
	t.deal()
	delete(t.buffers, shard)
}

func (t *tape) shards() []uint32 {
	t.dealing.Lock()
	defer t.dealing.Unlock()
	t.deal()
	return slices.Sorted(maps.Keys(t.buffers))
}
