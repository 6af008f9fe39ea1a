package raftlog

import (
	"math"
	"slices"
	"sort"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// From format 9 on, a record with entries is stored in the coding of package compact:
//
//	itemCompact, the lane, whether a new dictionary begins, the names that the dictionary gains, and then pieces
//
// A piece is a varint for the plain record's bytes up to an entry's length, and then that entry, coded. The last piece
// may have no entry. The varint's low bits are 0 if the bytes follow as they are, and its other bits then count them.
// Otherwise the bytes are an itemNext. The low bits then have its lag plus 1, and the others its shard.
// Any lag from longLag on follows in full.
//
// Each lane has a dictionary, and begins a new one at each checkpoint. Recovery starts at a checkpoint, so it meets
// every name before its use, and the shared log's checksums cover both. A name is stored between the same two
// checkpoints as an entry with that name, so they leave the disk together. An entry is read back with the dictionary
// in memory, which its log keeps for as long as it keeps the entry's place.

const lagBits, longLag = 3, 6

// skipCompact, as a place's skip, means that its span is one entry in the compact coding.
const skipCompact = math.MaxUint32

// An extent is where an entry's type and data lie in a plain record, and in the coded one.
type extent struct {
	plain       int
	coded, span int
}

// extents are those of all entries of a record, in order.
type extents []extent

// locate is like blocks.locate.
func (all extents) locate(p *place, record uint64) {
	// Only a record that makes no sense has an entry without an extent. A read of that would fail its checksum.
	if i := sort.Search(len(all), func(i int) bool { return all[i].plain >= int(p.position) }); i < len(all) {
		p.position, p.span, p.skip = record+uint64(all[i].coded), uint32(all[i].span), skipCompact
	}
}

// coder codes the records of one batch. Each entry is coded as it is logged, and only then, for both logs.
type coder struct {
	// encoder is nil until it is needed. begun is set once a record has begun its dictionary.
	encoder *compact.Encoder
	begun   bool
	// era numbers the dictionary. shares is set if that began at a checkpoint in format 9, so that the long log can use it too.
	era    uint32
	shares bool
	// pieces are those of the open record so far, and stand for plainSize bytes.
	pieces    []byte
	plainSize int
	header    piecesAt
	// expectsMany is set from a call of Expect until the next entry.
	expectsMany bool

	names, start, scratch []byte
}

// NewDictionary makes the next record depend on no earlier one, so that recovery may start there. The batch must be empty.
func (b *Batch) NewDictionary() {
	c := &b.coder
	if c.begun, c.shares, c.era = false, b.Compact, c.era+1; c.encoder != nil {
		c.encoder.Reset()
	}
}

// Expect says about how many writes the next entries will have. It is only a hint.
func (b *Batch) Expect(writes int) {
	b.coder.expectsMany = writes >= compact.WorthPrefetch && b.coder.encoder != nil
}

func (c *coder) encode(buf, stored []byte) []byte {
	if c.encoder == nil {
		c.encoder = new(compact.Encoder)
		c.encoder.Reset()
	}
	return c.encoder.Encode(buf, stored)
}

// Coded returns an entry of one of the batch's logs in the compact coding, which is good until the next call.
// Its dictionary is the same from one NewDictionary to the next, and nil if the entry must stay plain.
func (b *Batch) Coded(e *Entry) ([]byte, *compact.Dictionary) {
	c := &b.coder
	if !c.shares {
		return nil, nil
	}
	if e.era == c.era {
		return e.Data[len(e.Data):cap(e.Data)], c.encoder.Dictionary()
	}
	// The entry is from before the checkpoint, or has passed through the Raft library.
	c.scratch = append(append(c.scratch[:0], byte(e.Type)), e.Data...)
	plain := len(c.scratch)
	both := c.encode(c.scratch, c.scratch)
	if c.scratch = both; cap(both) > maxUnused {
		c.scratch = nil
	}
	return both[plain:], c.encoder.Dictionary()
}

// codes reports whether the open record is a compact one. Compact may have changed since its first entry.
func (b *Batch) codes() bool { return len(b.coder.pieces) > 0 || b.Compact && !b.hasPlain }

// appendCoded is Append for a compact record. The chunk gets each entry, and behind that its coding.
func (b *Batch) appendCoded(l *Log, entries []Entry) {
	follows := l.goesOnWith(entries) && len(b.record()) == 0
	if !follows {
		b.appendHeader(l, entries)
	}
	c := &b.coder
	for i := range entries {
		e := &entries[i]
		if follows {
			c.appendNext(l.Shard, e.Index-min(l.Hard.Commit, e.Index))
		} else {
			b.appendTerm(e)
		}
		stored, at := b.codeEntry(e)
		coded := c.pieces[at:]
		l.add(e.EntryID, stored, inBatch|uint64(at), b.current)
		b.current.held++
		p := l.place(e.Index)
		p.span, p.skip = uint32(len(coded)), skipCompact
		if c.shares && len(coded) <= cap(b.buf)-len(b.buf) {
			b.buf = append(b.buf, coded...)
			added := &l.tail[len(l.tail)-1]
			added.Data, added.era = b.buf[b.start-len(e.Data):b.start:len(b.buf)], c.era
			b.start = len(b.buf)
		}
		prefetch.After(b.buf, prefetchSize)
	}
}

// goesOnWith reports whether itemNext can stand for each of some entries. Only a header with entries tells recovery where the log ends.
func (l *Log) goesOnWith(entries []Entry) bool {
	first, last := &entries[0], &entries[len(entries)-1]
	return l.logged == ballot{l.Hard.Term, l.Hard.Vote} && first.Index == l.last.Index+1 &&
		first.Term == l.Hard.Term && last.Term == l.Hard.Term && l.Hard.Commit <= last.Index
}

func (c *coder) appendNext(shard uint32, lag uint64) {
	c.pieces = codec.AppendUint(c.pieces, uint64(shard)<<lagBits|(min(lag, longLag)+1))
	if lag >= longLag {
		c.pieces = codec.AppendUint(c.pieces, lag)
	}
}

// appendTerm ends the bytes that precede an entry, and moves them to the pieces.
func (b *Batch) appendTerm(e *Entry) {
	b.reserve(maxHeader)
	b.buf = codec.AppendUint(b.buf, e.Term)
	b.movePlain()
}

func (b *Batch) movePlain() {
	c, plain := &b.coder, b.record()
	c.pieces, c.plainSize = append(codec.AppendUint(c.pieces, len(plain)<<lagBits), plain...), c.plainSize+len(plain)
	b.buf = b.buf[:b.start]
}

// codeEntry returns a copy of the entry's type and data, and the offset of its coding in the pieces.
func (b *Batch) codeEntry(e *Entry) (stored []byte, at int) {
	b.reserve(1 + len(e.Data) + compact.Slack)
	b.buf = append(append(b.buf, byte(e.Type)), e.Data...)
	stored, b.start = b.record(), len(b.buf)
	c := &b.coder
	if at = len(c.pieces); c.expectsMany {
		c.expectsMany = false
		c.encoder.Prefetch()
	}
	c.pieces, c.plainSize = c.encode(c.pieces, stored), c.plainSize+len(stored)
	return slices.Clip(stored), at
}

// endCoded returns the record as it is stored, which is good until the next call, and the size of its plain form.
func (b *Batch) endCoded() (stored []byte, _ locator, plainSize int) {
	if len(b.record()) > 0 {
		b.movePlain()
	}
	c := &b.coder
	c.names = c.encoder.AppendNames(c.names[:0])
	c.start = codec.AppendBytes(codec.AppendBool(codec.AppendUint(append(c.start[:0], itemCompact), b.Lane), !c.begun), c.names)
	c.header, plainSize = piecesAt(len(c.start)), c.plainSize
	// To move the pieces within the cache costs less than to copy them to another buffer.
	stored = slices.Insert(c.pieces, 0, c.start...)
	if c.begun, c.pieces, c.plainSize = true, stored[:0], 0; cap(stored) > maxUnused {
		c.pieces = nil
	}
	return stored, &c.header, plainSize
}

// piecesAt is the offset at which a record's pieces begin.
type piecesAt uint64

// locate takes a place whose position is an offset in the pieces.
func (at *piecesAt) locate(p *place, record uint64) { p.position += record + uint64(*at) }

// Dictionaries has the latest of each lane, for a reader that is given all records in their order. The zero value is ready.
type Dictionaries struct {
	byLane map[uint64]*compact.Dictionary
}

func isCompact(record []byte) bool { return len(record) > 0 && record[0] == itemCompact }

// Decode returns the plain form of a compact record, or nil if the record is of another kind or makes no sense.
func (d *Dictionaries) Decode(record []byte) []byte {
	if isCompact(record) {
		if plain, _, _, ok := d.decode(record); ok {
			return plain
		}
	}
	return nil
}

// decode undoes code, and also returns the dictionary that the record uses.
func (d *Dictionaries) decode(stored []byte) (plain []byte, at extents, _ *compact.Dictionary, ok bool) {
	r := codec.NewReader(stored[1:])
	lane := r.Uint()
	if d.byLane == nil {
		d.byLane = make(map[uint64]*compact.Dictionary)
	}
	if r.Bool() {
		d.byLane[lane] = new(compact.Dictionary)
	}
	dictionary := d.byLane[lane]
	if dictionary == nil || dictionary.Extend(r.Bytes()) != nil {
		return nil, nil, nil, false
	}
	var entry []byte
	for plain = make([]byte, 0, 3*len(stored)); r.More(); {
		if plain = appendBefore(plain, &r); !r.More() {
			break
		}
		from := len(stored) - r.Len()
		entry = dictionary.Decode(entry[:0], &r)
		plain = codec.AppendBytes(plain, entry)
		at = append(at, extent{len(plain) - len(entry), from, len(stored) - r.Len() - from})
	}
	return plain, at, dictionary, r.Err() == nil
}

// appendBefore takes the start of a piece, and appends the bytes that it stands for.
func appendBefore(plain []byte, r *codec.Reader) []byte {
	tag := r.Uint()
	high, low := tag>>lagBits, tag%(1<<lagBits)
	switch low {
	case 0:
		return append(plain, r.Take(int(high))...)
	case longLag + 1:
		return codec.AppendUints(plain, itemNext, high, r.Uint())
	}
	return codec.AppendUints(plain, itemNext, high, low-1)
}

// A dictionaryUse says which dictionary a log's coded entries need, from a position of the shared log on.
type dictionaryUse struct {
	from       uint64
	dictionary *compact.Dictionary
}

// useDictionary notes that of the record at a position, which has entries of the log. It is nil if the record has none.
func (l *Log) useDictionary(dictionary *compact.Dictionary, position uint64) {
	if dictionary != nil && dictionary != l.lastDictionary {
		l.lastDictionary, l.dictionaries = dictionary, append(l.dictionaries, dictionaryUse{position, dictionary})
	}
}

// dictionaryUses are a log's, oldest first.
type dictionaryUses []dictionaryUse

// clone returns copies that another goroutine may read, while the newest dictionary goes on growing.
func (uses dictionaryUses) clone() (copies dictionaryUses) {
	for _, use := range uses {
		copies = append(copies, dictionaryUse{use.from, new(*use.dictionary)})
	}
	return copies
}

// at returns the dictionary for a position.
func (uses dictionaryUses) at(position uint64) *compact.Dictionary {
	for _, use := range slices.Backward(uses) {
		if use.from <= position {
			return use.dictionary
		}
	}
	return new(compact.Dictionary)
}

// trimDictionaries forgets those that no place of the log needs.
func (l *Log) trimDictionaries() {
	if l.base() == l.last.Index {
		l.lastDictionary, l.dictionaries = nil, nil
	}
	for len(l.dictionaries) > 1 && l.dictionaries[1].from <= l.place(l.base()+1).position {
		l.dictionaries = slices.Delete(l.dictionaries, 0, 1)
	}
}
