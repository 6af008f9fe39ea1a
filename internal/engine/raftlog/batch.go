package raftlog

import (
	"hash/crc32"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A record of the shared log is a list of items, each of one of these kinds.
const (
	// itemStart: shard, replica, the id of its last applied entry.
	itemStart = iota + 1
	// itemAppend: shard, hard state, first index, entries.
	itemAppend
	// itemNote: bytes that belong to the node and to no shard.
	itemNote
)

// inBatch flags a position as counted from the start of a batch that has no
// place in the shared log yet.
const inBatch = 1 << 63

// Batch gathers what many replicas write into one record of the shared log.
type Batch struct {
	buf []byte
	// unplaced has the logs whose newest places are still flagged inBatch.
	unplaced []*Log
}

// Append adds entries to l, and writes them with its hard state.
func (b *Batch) Append(l *Log, entries []Entry) {
	b.appendHeader(l, entries)
	if len(entries) > 0 && l.lastAt&inBatch == 0 {
		b.unplaced = append(b.unplaced, l)
	}
	for i := range entries {
		l.add(&entries[i], b.appendEntry(&entries[i]))
	}
}

// Restate writes all that recovery needs of l beyond its applied state, so that
// recovery may start at this batch.
func (b *Batch) Restate(l *Log) {
	applied := l.Applied()
	term, _ := l.Term(applied)
	b.buf = append(b.buf, itemStart)
	b.buf = codec.AppendUint(b.buf, l.Shard)
	b.buf = codec.AppendUint(b.buf, l.Replica)
	b.buf = codec.AppendUint(b.buf, applied)
	b.buf = codec.AppendUint(b.buf, term)

	b.appendHeader(l, l.tail)
	for i := range l.tail {
		b.appendEntry(&l.tail[i])
	}
}

// Note writes bytes for the node itself, which Recovery hands back.
func (b *Batch) Note(note []byte) {
	b.buf = codec.AppendBytes(append(b.buf, itemNote), note)
}

func (b *Batch) appendHeader(l *Log, entries []Entry) {
	b.buf = append(b.buf, itemAppend)
	b.buf = codec.AppendUint(b.buf, l.Shard)
	b.buf = codec.AppendUint(b.buf, l.Hard.Term)
	b.buf = codec.AppendUint(b.buf, l.Hard.Vote)
	b.buf = codec.AppendUint(b.buf, l.Hard.Commit)
	b.buf = codec.AppendUint(b.buf, len(entries))
	if len(entries) > 0 {
		b.buf = codec.AppendUint(b.buf, entries[0].Index)
	}
}

func (b *Batch) appendEntry(e *Entry) place {
	b.buf = codec.AppendUint(b.buf, e.Term)
	b.buf = codec.AppendUint(b.buf, 1+len(e.Data))
	start := len(b.buf)
	b.buf = append(b.buf, byte(e.Type))
	b.buf = append(b.buf, e.Data...)
	return placeOf(b.buf[start:], inBatch|uint64(start))
}

func placeOf(stored []byte, position uint64) place {
	return place{position: position, size: uint32(len(stored)), checksum: crc32.Checksum(stored, castagnoli)}
}

// Appender is the shared log. Append copies the record and returns its position.
type Appender interface {
	Append(record []byte) uint64
}

// Flush appends the batch, if it holds anything, and empties it.
func (b *Batch) Flush(shared Appender) {
	if len(b.buf) == 0 {
		return
	}
	position := shared.Append(b.buf)
	for _, l := range b.unplaced {
		for i := len(l.places) - 1; i >= 0 && l.places[i].position&inBatch != 0; i-- {
			l.places[i].position += position - inBatch
		}
		if l.lastAt&inBatch != 0 {
			l.lastAt += position - inBatch
		}
	}
	clear(b.unplaced)
	b.buf, b.unplaced = b.buf[:0], b.unplaced[:0]

	const maxKeptSize = 1 << 20
	if cap(b.buf) > maxKeptSize {
		b.buf = nil
	}
}
