package cache

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// An entry is the sizes of its key, its value and itself, then the key, the value and some slack.
	headerSize = 3 * 2
	// slack lets a value grow a little where it is.
	slack        = 4
	alignment    = 8
	maxEntrySize = 1<<16 - alignment

	tagBits    = 12
	tagMask    = 1<<tagBits - 1
	bucketSize = 64
)

// A slot is an entry's position, above some bits of its key's hash. So older entries have lower slots.
type slot uint64

func (s slot) position() uint64 { return uint64(s) >> tagBits * alignment }

// A bucket is one line of the processor's cache. A key has at most one live slot.
type bucket [bucketSize / 8]slot

type ring struct {
	index []bucket
	data  []byte
	// end is the position of the next entry. Positions only rise, and an
	// entry is live until the end is a whole lap ahead of it.
	end uint64
}

func newRing(index []bucket, data []byte) ring {
	// Starting at the third lap makes a slot of zeros a dead one.
	return ring{index: index, data: data, end: 2 * uint64(len(data))}
}

func (r *ring) get(dst []byte, hash uint64, key []byte) ([]byte, bool) {
	s, e := r.find(hash, key)
	if s == nil {
		return dst, false
	}
	before := len(dst)
	dst = append(dst, e.value()...)
	if r.isOld(*s) {
		*s = r.add(hash, key, dst[before:])
	}
	return dst, true
}

func (r *ring) set(hash uint64, key, value []byte) {
	s, e := r.find(hash, key)
	switch {
	case s == nil:
		b := r.bucket(hash)[:]
		b[slices.Index(b, slices.Min(b))] = r.add(hash, key, value)
	case r.isOld(*s) || headerSize+len(key)+len(value) > len(e):
		*s = r.add(hash, key, value)
	default:
		e.setValue(value)
	}
}

func (r *ring) bucket(hash uint64) *bucket {
	return &r.index[uint64(uint32(hash>>tagBits))*uint64(len(r.index))>>32]
}

func (r *ring) age(s slot) uint64 { return r.end - s.position() }

func (r *ring) isOld(s slot) bool { return r.age(s) > uint64(len(r.data))*3/4 }

// find returns a key's live slot and its entry, or nil.
func (r *ring) find(hash uint64, key []byte) (*slot, entry) {
	b, lap := r.bucket(hash), uint64(len(r.data))
	for i, s := range b {
		if uint64(s)&tagMask != hash&tagMask || r.age(s) > lap {
			continue
		}
		if e := entryAt(r.data[s.position()%lap:]); bytes.Equal(e.key(), key) {
			return &b[i], e
		}
	}
	return nil, nil
}

// add writes a new entry, and returns its slot. For one that is too large, that is a dead slot.
func (r *ring) add(hash uint64, key, value []byte) slot {
	size := uint64(headerSize+len(key)+len(value)+slack+alignment-1) &^ (alignment - 1)
	if size > maxEntrySize {
		return 0
	}
	lap := uint64(len(r.data))
	if left := lap - r.end%lap; left < size {
		r.end += left
	}
	e := entry(r.data[r.end%lap:][:size])
	binary.LittleEndian.PutUint16(e, uint16(len(key)))
	binary.LittleEndian.PutUint16(e[4:], uint16(size))
	copy(e[headerSize:], key)
	e.setValue(value)
	s := slot(r.end/alignment<<tagBits | hash&tagMask)
	r.end += size
	return s
}

type entry []byte

func entryAt(data []byte) entry { return data[:binary.LittleEndian.Uint16(data[4:])] }

func (e entry) key() []byte { return e[headerSize:][:binary.LittleEndian.Uint16(e)] }

func (e entry) value() []byte {
	return e[headerSize+len(e.key()):][:binary.LittleEndian.Uint16(e[2:])]
}

func (e entry) setValue(value []byte) {
	binary.LittleEndian.PutUint16(e[2:], uint16(len(value)))
	copy(e.value(), value)
}
