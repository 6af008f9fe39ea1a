package raftlog

import (
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// From format 9 on, a record with entries is stored in the coding of package compact:
//
//	itemCompact, the lane, whether a new dictionary begins, the names that the dictionary gains, and then pairs
//
// A pair is the plain record's bytes up to an entry's length, as a string, and then that entry, coded.
// The last pair has no entry.
//
// Each lane has a dictionary, and begins a new one at each checkpoint. Recovery starts at a checkpoint, so it meets
// every name before its use, and the shared log's checksums cover both. A name is stored in a record that has an
// entry with that name, so it leaves the disk no later than that entry does. An entry is read back with the dictionary
// in memory, which its log keeps for as long as it keeps the entry's place.

// skipCompact, as a place's skip, means that its span is one entry in the compact coding.
const skipCompact = math.MaxUint32

// An extent is where an entry's type and data lie in a plain record, and in the coded one.
type extent struct {
	plain, size int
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

// coder codes the records of one batch.
type coder struct {
	// encoder is nil until it is needed. begun is set once a record has begun its dictionary.
	encoder *compact.Encoder
	begun   bool
	// extents has the entries of the open record.
	extents              extents
	names, pairs, stored []byte
}

// NewDictionary makes the next record depend on no earlier one, so that recovery may start there.
func (b *Batch) NewDictionary() { b.coder.begun = false }

// code returns a record as it is stored, and completes the extents. Its result is good until the next call.
func (c *coder) code(record []byte, lane int) []byte {
	if c.encoder == nil {
		c.encoder = new(compact.Encoder)
	}
	begins := !c.begun
	if c.begun = true; begins {
		c.encoder.Reset()
	}
	pairs, done := c.pairs[:0], 0
	for i := range c.extents {
		e := &c.extents[i]
		pairs = codec.AppendBytes(pairs, record[done:e.plain-protowire.SizeVarint(uint64(e.size))])
		e.coded, done = len(pairs), e.plain+e.size
		pairs = c.encoder.Encode(pairs, record[e.plain:done])
		e.span = len(pairs) - e.coded
	}
	pairs = codec.AppendBytes(pairs, record[done:])

	c.names = c.encoder.AppendNames(c.names[:0])
	stored := codec.AppendBytes(codec.AppendBool(codec.AppendUint(append(c.stored[:0], itemCompact), lane), begins), c.names)
	for i := range c.extents {
		c.extents[i].coded += len(stored)
	}
	stored = append(stored, pairs...)
	if c.pairs, c.stored = pairs, stored; cap(stored) > maxUnused {
		c.pairs, c.stored = nil, nil
	}
	return stored
}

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
	for plain = append(make([]byte, 0, 3*len(stored)), r.Bytes()...); r.More(); plain = append(plain, r.Bytes()...) {
		from := len(stored) - r.Len()
		entry = dictionary.Decode(entry[:0], &r)
		plain = codec.AppendBytes(plain, entry)
		at = append(at, extent{len(plain) - len(entry), len(entry), from, len(stored) - r.Len() - from})
	}
	return plain, at, dictionary, r.Err() == nil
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
