package longlog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// A byte after a block's header says how a volume stores the block's body.
const (
	storedPlain = iota
	// storedCompressed is S2, which only format 8 writes.
	storedCompressed
	// storedCompact has the number of one of the volume's dictionaries, and then a body whose entries are in the coding of
	// package compact. A dictionary is of one checkpoint. So no name outlives its entries, and damage costs only that volume.
	storedCompact
	// storedBorrowing is the same, but the body lacks its texts (borrow.go).
	storedBorrowing
)

// codingGain is about how many times larger an entry is than its coding.
const codingGain = 2

var spareEncoders = sync.Pool{New: func() any { return new(compact.Encoder) }}

// UseCompactCoding makes all later volumes use that coding, which needs format 9. Volumes of either kind are always read.
func (l *Log) UseCompactCoding() { l.compact.Store(true) }

// decoded returns the plain form of an entry that is coded with a dictionary. Without one, the entry is plain already.
func (e Entry) decoded(dictionary *compact.Dictionary) Entry {
	if dictionary != nil {
		r := codec.NewReader(e.Stored)
		e.Stored = dictionary.Decode(make([]byte, 0, 3*len(e.Stored)), &r)
	}
	return e
}

// decodeBody returns the plain form of a body whose entries are coded.
func decodeBody(coded []byte, dictionary *compact.Dictionary) ([]byte, error) {
	// The body is usually a little over twice as large.
	body, stored, r := make([]byte, 0, len(coded)*5/2), make([]byte, 0, 1<<10), codec.NewReader(coded)
	for r.More() {
		body = codec.AppendUint(body, r.Uint())
		r.Uint() // The coding shows its own end.
		stored = dictionary.Decode(stored[:0], &r)
		body = codec.AppendBytes(body, stored)
	}
	return body, r.Err()
}

// code returns a block's body with its entries coded, and the number of their dictionary.
func (w *writer) code(b *block) (body []byte, number int) {
	body, dictionary := b.body, b.dictionary
	if dictionary == nil {
		if w.encoder == nil {
			w.encoder = spareEncoders.Get().(*compact.Encoder)
			w.encoder.Reset()
		}
		w.coded = w.coded[:0]
		for e := range b.entries {
			w.scratch = w.encoder.Encode(w.scratch[:0], e.Stored)
			w.coded = codec.AppendBytes(codec.AppendUint(w.coded, e.Term), w.scratch)
		}
		body, dictionary = w.coded, w.encoder.Dictionary()
	}
	if number = slices.Index(w.dictionaries, dictionary); number < 0 {
		number, w.dictionaries = len(w.dictionaries), append(w.dictionaries, dictionary)
	}
	return body, number
}

// putDictionaries writes them, and returns where they are.
func (w *writer) putDictionaries() (places []byte) {
	for _, dictionary := range w.dictionaries {
		w.scratch = dictionary.AppendForView(w.scratch[:0])
		at := w.put(row{}, w.scratch)
		places = codec.AppendUints(places, at.offset, uint64(at.size))
	}
	if w.encoder != nil {
		spareEncoders.Put(w.encoder)
	}
	return places
}

// decodeCompact takes what follows storedCompact or storedBorrowing, and returns the block's plain body.
func (v *volume) decodeCompact(stored []byte, borrows bool) ([]byte, error) {
	r := codec.NewReader(stored)
	number := r.Uint()
	if number >= uint64(len(v.dictionaries)) {
		return nil, errGarbled
	}
	dictionary, err := v.loadDictionary(&v.dictionaries[number])
	coded := r.Take(r.Len())
	if err == nil && borrows {
		coded, err = v.restoreTexts(coded)
	}
	if err != nil {
		return nil, err
	}
	return decodeBody(coded, dictionary)
}

// A storedDictionary is one of a volume's. Its names are nil until they are needed.
type storedDictionary struct {
	at    row
	names *compact.Dictionary
	err   error
}

// loadDictionary reads one once. That waits for the first block, as a search opens many volumes and reads few.
func (v *volume) loadDictionary(d *storedDictionary) (*compact.Dictionary, error) {
	if d.names == nil {
		names, err := v.read(d.at)
		r := codec.NewReader(names)
		if d.names, err = new(compact.View(&r)), cmp.Or(err, r.Err()); err != nil {
			d.err = fmt.Errorf("read a dictionary: %w", v.costsManyShards(err))
		}
	}
	return d.names, d.err
}

// costsManyShards has the gaps of all shards sought, after an error in a part of the volume that they share.
func (v *volume) costsManyShards(err error) error {
	if !mayPass(err) && v.id.series == 0 {
		v.log.noteLost(v.id.number)
	}
	return err
}
