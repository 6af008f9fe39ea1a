package longlog

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
)

const (
	chunkBits = 16
	chunkSize = 1 << chunkBits
	// A record is the spot of its shard's record before, and then the entry as a block has it.
	recordHeader = 4
	// prefetchSize is how much of a chunk is fetched for the next record.
	prefetchSize = 384
)

// spareChunks saves the collector from a tape's worth of garbage at every checkpoint.
var spareChunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// A tape has the entries of a track's shards between two checkpoints, end to end.
// A buffer for each shard would miss the processor's cache at every entry.
type tape struct {
	// open is the used part of the last chunk.
	open []byte
	// chains are by slot.
	chains []chain
	// Readers use chunks without a lock.
	chunks [][]byte
	// records lists them all in their order, so that a checkpoint can group them without reading the chunks twice.
	records []record

	// source is the dictionary of all the entries, or nil if they are plain. It may still grow, so readers use the copy in names.
	source *compact.Dictionary
	names  compact.Dictionary
}

// A spot is a chunk's number, and then an offset in it. A record that fits no chunk has a larger one to itself.
type spot uint32

type record struct {
	slot uint32
	at   spot
}

// A chain is one shard's records. Size is the bytes of their entries.
type chain struct {
	first, last spot
	count, size uint32
}

// add takes an entry's stored bytes as the first and the others.
func (t *tape) add(slot uint32, term uint64, first byte, data []byte) {
	if most := recordHeader + 2*binary.MaxVarintLen64 + 1 + len(data); len(t.open)+most > min(cap(t.open), chunkSize) {
		t.addChunk(most)
	}
	c, n, offset := &t.chains[slot], len(t.chunks)-1, len(t.open)
	buf := order.AppendUint32(t.open, uint32(c.last))
	buf = codec.AppendUint(codec.AppendUint(buf, term), 1+len(data))
	buf = append(append(buf, first), data...)
	t.open = buf
	prefetch.After(buf, prefetchSize)

	if c.last = spot(n<<chunkBits | offset); c.count == 0 {
		c.first = c.last
	}
	t.records = append(t.records, record{slot, c.last})
	c.count, c.size = c.count+1, c.size+uint32(len(buf)-offset-recordHeader)
}

// mustBeIn takes the dictionary of the next entry. With another than the tape's, that entry would be read back wrongly.
func (t *tape) mustBeIn(dictionary *compact.Dictionary) {
	if t.source != dictionary && t.open != nil {
		panic("the entries of a tape have different codings")
	}
}

func (t *tape) addChunk(size int) {
	if size > chunkSize {
		t.open = make([]byte, 0, size)
	} else {
		t.open = spareChunks.Get().(*[chunkSize]byte)[:0]
	}
	t.chunks = append(t.chunks, t.open[:cap(t.open)])
}

func (t *tape) at(s spot) []byte { return t.chunks[s>>chunkBits][s%chunkSize:] }

// view returns what a reader may use without the track's lock.
func (t *tape) view() tape { return tape{chunks: t.chunks, source: t.source, names: t.names} }

// entry returns the one at a spot, in its plain form. That may be in scratch, which it overwrites.
func (t *tape) entry(s spot, index uint64, scratch *[]byte) Entry {
	e, _ := firstEntry(t.at(s)[recordHeader:], index)
	if t.source != nil {
		r := codec.NewReader(e.Stored)
		*scratch = t.names.Decode((*scratch)[:0], &r)
		e.Stored = *scratch
	}
	return e
}

// fill gives b about maxSize bytes of a chain, from an index on. At first b.before is the entry before the chain.
func (t *tape) fill(b *block, c chain, from uint64, maxSize int) {
	spots, s := make([]spot, b.before.Index+uint64(c.count)+1-from), c.last
	for i := range slices.Backward(spots) {
		spots[i], s = s, spot(order.Uint32(t.at(s)))
	}
	var scratch []byte
	if from-1 > b.before.Index {
		b.before = t.entry(s, from-1, &scratch).mark()
	}
	for ; b.count < uint64(len(spots)) && len(b.body) < maxSize; b.count++ {
		e := t.entry(spots[b.count], 0, &scratch)
		b.body = codec.AppendBytes(codec.AppendUint(b.body, e.Term), e.Stored)
	}
}

func (t *tape) size() (sum int) {
	for _, c := range t.chains {
		sum += int(c.size)
	}
	return sum
}

// deal returns the spots of each slot's records, in order. They lie in space, which it may replace by a larger one.
func (t *tape) deal(space *[]spot) [][]spot {
	count := 0
	for _, c := range t.chains {
		count += int(c.count)
	}
	*space = slices.Grow((*space)[:0], count)
	spots, rest := make([][]spot, len(t.chains)), (*space)[:count]
	for slot, c := range t.chains {
		spots[slot], rest = rest[:0:c.count], rest[c.count:]
	}
	for _, r := range t.records {
		// Records before the chain's first are of a replica that has been replaced.
		if c := &t.chains[r.slot]; c.count > 0 && r.at >= c.first {
			spots[r.slot] = append(spots[r.slot], r.at)
		}
	}
	return spots
}

// gather appends the entries at some spots to a body.
func (t *tape) gather(body []byte, spots []spot) []byte {
	const fetchedAhead = 4
	for i, s := range spots {
		if i+fetchedAhead < len(spots) {
			prefetch.After(t.at(spots[i+fetchedAhead])[:0], prefetchSize)
		}
		record := t.at(s)[recordHeader:]
		_, size := firstEntry(record, 0)
		body = append(body, record[:size]...)
	}
	return body
}

func (t *tape) empty() {
	for _, chunk := range t.chunks {
		if len(chunk) == chunkSize {
			spareChunks.Put((*[chunkSize]byte)(chunk))
		}
	}
	if len(t.records) < cap(t.records)/8 { // A burst leaves nothing behind.
		t.records = nil
	}
	*t = tape{chains: t.chains, records: t.records[:0]}
	clear(t.chains)
}
