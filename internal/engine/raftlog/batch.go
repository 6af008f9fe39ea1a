package raftlog

import (
	"encoding/binary"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// A record of the shared log is a list of items, each of one of these kinds.
const (
	// itemStart: shard, replica, the id of its last applied entry.
	itemStart = iota + 1
	// itemAppend: shard, hard state, first index, entries.
	itemAppend
	// itemNote: bytes that belong to the node and to no shard.
	itemNote
	// itemCompressed stands for a whole record: see compress.go.
	itemCompressed
	// itemCompact stands for a whole record too: see compact.go.
	itemCompact
	// itemNext: shard, lag, an entry without its term. It is only in compact records, and stands for an itemAppend of the
	// log's next entry, in the same term and with the same vote. The commit index lies before that entry by the lag.
	itemNext
)

// inBatch flags a position as counted from the start of a batch that has no
// place in the shared log yet.
const inBatch = 1 << 63

// maxHeader is more than an item, or an entry, takes beside its data.
const maxHeader = 7 * binary.MaxVarintLen64

// Batch gathers what many replicas write into one record of the shared log.
type Batch struct {
	// Compact stores entries in the compact coding, which needs format 9. Lane must then differ from batch to batch.
	Compact bool
	Lane    int
	// Compress spends processor time to write less. It does nothing if Compact is set.
	Compress bool
	// Spared counts the bytes that either has saved. They still take memory until they are applied.
	Spared uint64

	chunks
	compressor compressor
	coder      coder
	// hasPlain is set while the open record has an entry that is not coded.
	hasPlain bool
	// unplaced has the logs whose newest places are still flagged inBatch.
	unplaced []*Log
}

// Append adds copies of entries to l, and writes them with its hard state.
func (b *Batch) Append(l *Log, entries []Entry) {
	if len(entries) > 0 && l.lastAt&inBatch == 0 {
		b.unplaced = append(b.unplaced, l)
	}
	if len(entries) > 0 && b.codes() {
		b.appendCoded(l, entries)
		return
	}
	b.appendHeader(l, entries)
	for i := range entries {
		e := &entries[i]
		stored := b.appendEntry(e)
		l.add(e.EntryID, stored, inBatch|uint64(len(b.record())-len(stored)), b.current)
		b.current.held++
	}
}

// Restate writes all that recovery needs of l beyond its applied state, so that
// recovery may start at this batch.
func (b *Batch) Restate(l *Log) {
	applied := l.Applied()
	term, _ := l.Term(applied)
	b.reserve(maxHeader)
	b.buf = append(b.buf, itemStart)
	b.buf = codec.AppendUint(b.buf, l.Shard)
	b.buf = codec.AppendUint(b.buf, l.Replica)
	b.buf = codec.AppendUint(b.buf, applied)
	b.buf = codec.AppendUint(b.buf, term)

	b.appendHeader(l, l.tail)
	for i := range l.tail {
		if e := &l.tail[i]; b.codes() {
			b.appendTerm(e)
			b.codeEntry(e)
		} else {
			b.appendEntry(e)
		}
	}
}

// Note writes bytes for the node itself, which Recovery hands back.
func (b *Batch) Note(note []byte) {
	b.reserve(maxHeader + len(note))
	b.buf = codec.AppendBytes(append(b.buf, itemNote), note)
}

func (b *Batch) appendHeader(l *Log, entries []Entry) {
	b.reserve(maxHeader)
	buf := append(b.buf, itemAppend)
	buf = codec.AppendUint(buf, l.Shard)
	buf = codec.AppendUint(buf, l.Hard.Term)
	buf = codec.AppendUint(buf, l.Hard.Vote)
	buf = codec.AppendUint(buf, l.Hard.Commit)
	buf = codec.AppendUint(buf, len(entries))
	if l.logged = (ballot{}); len(entries) > 0 {
		buf, l.logged = codec.AppendUint(buf, entries[0].Index), ballot{l.Hard.Term, l.Hard.Vote}
	}
	b.buf = buf
}

// appendEntry returns the copy of the entry's type and data.
func (b *Batch) appendEntry(e *Entry) (stored []byte) {
	b.reserve(maxHeader + len(e.Data))
	buf := codec.AppendUint(codec.AppendUint(b.buf, e.Term), 1+len(e.Data))
	b.buf = append(append(buf, byte(e.Type)), e.Data...)
	prefetch.After(b.buf, prefetchSize)
	b.hasPlain = true
	return slices.Clip(b.buf[len(buf):])
}

// Appender is the shared log. Append copies the record and returns its position.
type Appender interface {
	Append(record []byte) uint64
}

// Flush appends the batch, if it holds anything, and empties it.
func (b *Batch) Flush(shared Appender) {
	if len(b.record())+len(b.coder.pieces) == 0 {
		return
	}
	stored, at, plainSize := b.record(), locator(blocks(nil)), len(b.record())
	var dictionary *compact.Dictionary
	if len(b.coder.pieces) > 0 {
		stored, at, plainSize = b.endCoded()
		dictionary = b.coder.encoder.Dictionary()
	} else if b.Compress && !b.Compact {
		stored, at = b.compressor.compress(stored)
	}
	// A small record may grow, and the count then goes down.
	b.Spared += uint64(plainSize - len(stored))
	position := shared.Append(stored)
	for _, l := range b.unplaced {
		// Nothing is applied in the round that logs it, so only the tail can be in the batch.
		for index := l.last.Index; index > l.Applied() && l.place(index).position&inBatch != 0; index-- {
			p := l.place(index)
			p.position -= inBatch
			at.locate(p, position)
		}
		l.useDictionary(dictionary, position)
		if l.lastAt&inBatch != 0 {
			l.lastAt = l.place(l.last.Index).position
		}
	}
	clear(b.unplaced)
	b.unplaced, b.hasPlain = b.unplaced[:0], false
	b.closeRecord()
}
