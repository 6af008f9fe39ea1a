package store

import (
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/entry"
)

const (
	// tracks is a multiple of the node's lanes, so that no two of those write to the same one.
	tracks    = 16
	blockSize = 64 << 10
	// extentSize is the memory of an extent, undealt and then in a buffer.
	extentSize = 16 + 12
	// prefetchSize is how much of a block is fetched for the next entry.
	prefetchSize = 384
)

// These save the collector from a tape's worth of garbage at every checkpoint.
var (
	spareBlocks  = sync.Pool{New: func() any { return new([blockSize]byte) }}
	spareUndealt [tracks]atomic.Pointer[[2][]undealt]
	spareBuffers [tracks]atomic.Pointer[[]*buffer]
)

// Apply implements state.Store.
func (s *Store) Apply(shard uint32, data []byte) {
	var r entry.Reader
	r.Start(data)
	switch {
	case r.Err() != nil:
		s.failure.report(damaged("an entry of shard %d: %v", shard, r.Err()))
	case r.Len() > 0:
		s.active.Load().add(shard, data[len(data)-r.Len():])
	}
}

// Buffered implements state.Store.
func (s *Store) Buffered() int64 { return s.active.Load().size.Load() }

// A tape has the entries applied to all shards between two checkpoints, end to end
// on a few tracks. Writing in few places keeps Apply in the processor's cache.
// Entries are dealt out to their shards' buffers only when somebody reads them.
type tape struct {
	tracks [tracks]track
	// size is the memory of the tape, its buffers and their indexes.
	size atomic.Int64
	// holders are the store and its readings. The last to let go frees the blocks for reuse.
	holders atomic.Int32
	notes   pointerNotes
	// leastBlock is about the size of each track's first block.
	leastBlock int
}

// A track has the shards whose numbers leave the same remainder.
type track struct {
	mu sync.Mutex
	// free is the rest of the last block, and next is where that starts.
	free []byte
	next extent
	// The dealer swaps these, and then reads hand without the lock.
	undealt, hand []undealt
	blocks        blocks
	// size is the bytes in blocks. The tape's size lacks the uncounted extents.
	size, uncounted int

	// dealing guards the rest, and each buffer's entries. It is taken before mu.
	dealing sync.Mutex
	// buffers are by shard/tracks.
	buffers []*buffer

	_ [64]byte // Neighbours share no cache line.
}

// An extent is where an entry's writes are.
type extent struct{ block, offset, size uint32 }

type undealt struct {
	buffer uint32
	extent
}

func newTape() *tape {
	t := &tape{leastBlock: 1 << 10}
	t.holders.Store(1)
	return t
}

// successor returns the next tape. After a long one it begins with whole blocks, as only those are used again.
func (t *tape) successor() *tape {
	const long = 16 * tracks * blockSize
	next := newTape()
	if t.size.Load() >= long {
		next.leastBlock = blockSize
	}
	return next
}

func (t *tape) release() {
	if t.holders.Add(-1) > 0 {
		return
	}
	for i := range t.tracks {
		k := &t.tracks[i]
		for _, block := range k.blocks {
			if len(block) == blockSize {
				spareBlocks.Put((*[blockSize]byte)(block))
			}
		}
		if k.size > 0 {
			spareUndealt[i].Store(&[2][]undealt{k.undealt[:0], k.hand[:0]})
			for _, b := range k.buffers {
				b.empty()
			}
			spareBuffers[i].Store(new(k.buffers))
		}
	}
}

func (t *tape) add(shard uint32, writes []byte) {
	k := &t.tracks[shard%tracks]
	k.mu.Lock()
	if len(writes) > len(k.free) {
		t.size.Add(int64(k.addBlock(shard%tracks, len(writes), t.leastBlock)))
	}
	k.next.size = uint32(copy(k.free, writes))
	k.undealt = append(k.undealt, undealt{shard / tracks, k.next})
	k.free = k.free[len(writes):]
	k.next.offset += k.next.size
	k.uncounted++
	// Unlock waits for the copy's memory, so the next had better be there.
	prefetch.Slice(k.free[:min(len(k.free), prefetchSize)])
	prefetch.Next(k.undealt)
	k.mu.Unlock()
}

// addBlock returns by how much the track's memory has grown since its last call.
func (k *track) addBlock(number uint32, room, least int) (grown int) {
	if k.size == 0 {
		if spare := spareUndealt[number].Swap(nil); spare != nil {
			k.undealt, k.hand = spare[0], spare[1]
		}
	}
	// The first blocks are small, for a store that is nearly idle.
	if size := max(room, min(blockSize, k.size+least)); size == blockSize {
		k.free = spareBlocks.Get().(*[blockSize]byte)[:]
	} else {
		k.free = make([]byte, size)
	}
	k.next = extent{block: uint32(len(k.blocks))}
	k.blocks, k.size = append(k.blocks, k.free), k.size+len(k.free)
	grown, k.uncounted = len(k.free)+k.uncounted*extentSize, 0
	return grown
}

// deal brings a track's buffers up to date, and returns blocks that hold all their
// entries. The caller holds its dealing.
func (t *tape) deal(number uint32) blocks {
	k := &t.tracks[number]
	k.mu.Lock()
	blocks, hand := k.blocks, k.undealt
	if len(hand) > 0 {
		k.hand, k.undealt = hand, k.hand[:0]
	}
	k.mu.Unlock()

	if len(hand) > 0 && k.buffers == nil {
		if spare := spareBuffers[number].Swap(nil); spare != nil {
			k.buffers = *spare
		}
	}
	for _, e := range hand {
		if int(e.buffer) >= len(k.buffers) {
			k.buffers = append(k.buffers, make([]*buffer, int(e.buffer)+1-len(k.buffers))...)
		}
		if k.buffers[e.buffer] == nil {
			k.buffers[e.buffer] = &buffer{}
		}
		b := k.buffers[e.buffer]
		if len(b.entries) == 0 {
			b.tape = t
		}
		b.entries = append(b.entries, e.extent)
	}
	return blocks
}

// buffer returns nil for a shard without entries.
func (k *track) buffer(number uint32) *buffer {
	if int(number) >= len(k.buffers) || k.buffers[number] == nil || len(k.buffers[number].entries) == 0 {
		return nil
	}
	return k.buffers[number]
}

// backlog returns a shard's entries so far. If there are none, it has no buffer.
func (t *tape) backlog(shard uint32) backlog {
	k := &t.tracks[shard%tracks]
	k.dealing.Lock()
	defer k.dealing.Unlock()
	blocks := t.deal(shard % tracks)
	if b := k.buffer(shard / tracks); b != nil {
		return backlog{b, blocks, b.entries}
	}
	return backlog{}
}

// drop forgets a shard's entries so far.
func (t *tape) drop(shard uint32) {
	k := &t.tracks[shard%tracks]
	k.dealing.Lock()
	defer k.dealing.Unlock()
	t.deal(shard % tracks)
	if k.buffer(shard/tracks) != nil {
		k.buffers[shard/tracks] = nil
	}
}

func (t *tape) shards() (shards []uint32) {
	for i := range uint32(tracks) {
		k := &t.tracks[i]
		k.dealing.Lock()
		t.deal(i)
		for number := range uint32(len(k.buffers)) {
			if k.buffer(number) != nil {
				shards = append(shards, number*tracks+i)
			}
		}
		k.dealing.Unlock()
	}
	return shards
}
