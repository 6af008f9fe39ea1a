package longlog

import (
	"fmt"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// A byte after a block's header says how a volume stores the block's body.
const (
	storedPlain = iota
	// storedCompressed is S2, which only format 8 writes.
	storedCompressed
	// storedCompact has each entry's term, and then the entry in the coding of package compact.
	// The dictionary is the volume's own. So no name outlives the entries that have it, and damage costs only that volume.
	storedCompact
)

var spareEncoders = sync.Pool{New: func() any { return new(compact.Encoder) }}

// UseCompactCoding makes all later volumes use that coding, which needs format 9. Volumes of either kind are always read.
func (l *Log) UseCompactCoding() { l.compact.Store(true) }

// appendCompact appends a block's body in the compact coding.
func appendCompact(buf []byte, b *block, encoder *compact.Encoder) []byte {
	for e := range b.entries {
		buf = encoder.Encode(codec.AppendUint(buf, e.Term), e.Stored)
	}
	return buf
}

// decodeCompact undoes appendCompact.
func (v *volume) decodeCompact(coded []byte) ([]byte, error) {
	dictionary, err := v.loadDictionary()
	if err != nil {
		return nil, err
	}
	// The body is usually a little over twice as large.
	body, stored, r := make([]byte, 0, len(coded)*5/2), make([]byte, 0, 1<<10), codec.NewReader(coded)
	for r.More() {
		body = codec.AppendUint(body, r.Uint())
		stored = dictionary.Decode(stored[:0], &r)
		body = codec.AppendBytes(body, stored)
	}
	return body, r.Err()
}

// loadDictionary reads the dictionary once. That waits for the first block, as a search opens many volumes and reads few.
func (v *volume) loadDictionary() (*compact.Dictionary, error) {
	if v.dictionary == nil {
		v.dictionary = new(compact.Dictionary)
		names, err := v.read(v.dictionaryAt)
		if err == nil {
			err = v.dictionary.Extend(names)
		}
		if err != nil {
			v.dictionaryErr = fmt.Errorf("read the dictionary: %w", err)
			// No block can be read without it, so all shards have a gap here.
			if !mayPass(err) && v.id.series == 0 {
				v.log.noteLost(v.id.number)
			}
		}
	}
	return v.dictionary, v.dictionaryErr
}
