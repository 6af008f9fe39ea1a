package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// A slot holds one shard's data from one Replace to the next. Slots count from 1.
type slot uint32

const noSlot slot = math.MaxUint32

const slotSize = 4

// A point is a place in the order of all records.
type point struct {
	slot slot
	key  []byte
}

func (p point) compare(other point) int {
	if p.slot != other.slot {
		return cmp.Compare(p.slot, other.slot)
	}
	return bytes.Compare(p.key, other.key)
}

// next returns the lowest point above p.
func (p point) next() point { return point{p.slot, append(bytes.Clone(p.key), 0)} }

// hash is what filters know a record by. It is part of the disk format.
func (p point) hash() uint64 { return xxhash.Sum64(p.key) + uint64(p.slot)*0x9e3779b97f4a7c15 }

// A span has the points from start up to, but without, end.
type span struct{ start, end point }

func slotSpan(s slot) span { return span{point{slot: s}, point{slot: s + 1}} }

func (s span) has(p point) bool { return s.start.compare(p) <= 0 && p.compare(s.end) < 0 }

func (s span) overlaps(other span) bool {
	return s.start.compare(other.end) < 0 && other.start.compare(s.end) < 0
}

func (s span) join(other span) span {
	if other.start.compare(s.start) < 0 {
		s.start = other.start
	}
	if other.end.compare(s.end) > 0 {
		s.end = other.end
	}
	return s
}

type name interface{ string | []byte }

// appendName encodes the names of clients and fields in the order of compareNames.
func appendName[T name](buf []byte, name T) []byte {
	return append(binary.BigEndian.AppendUint16(buf, uint16(len(name))), name...)
}

func compareNames(a, b []byte) int {
	if len(a) != len(b) {
		return len(a) - len(b)
	}
	return bytes.Compare(a, b)
}

// Tables order their packs by these keys:
//
//	heads     slot key
//	events    slot key 0 0 field position     a 0 in the key is followed by 255
//	records   slot client seq

func slotKey(buf []byte, slot slot) []byte { return binary.BigEndian.AppendUint32(buf, uint32(slot)) }

// keySlot also takes a key that is cut short.
func keySlot(key []byte) slot {
	var whole [slotSize]byte
	copy(whole[:], key)
	return slot(binary.BigEndian.Uint32(whole[:]))
}

func headsKey(buf []byte, p point) []byte { return append(slotKey(buf, p.slot), p.key...) }

func keyPoint(key []byte) point { return point{keySlot(key), key[slotSize:]} }

func eventsKey(buf []byte, p point, field []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(eventsPrefix(buf, p), field), position)
}

// eventsPoint returns the record of a key that eventsKey has made.
func eventsPoint(key []byte) point {
	escaped, _, _ := bytes.Cut(key[slotSize:], []byte{0, 0})
	return point{keySlot(key), bytes.ReplaceAll(escaped, []byte{0, 0xff}, []byte{0})}
}

// eventsPrefix is what the keys of all of a record's events begin with, and no others.
func eventsPrefix(buf []byte, p point) []byte {
	buf = slotKey(buf, p.slot)
	for _, b := range p.key {
		if buf = append(buf, b); b == 0 {
			buf = append(buf, 0xff)
		}
	}
	return append(buf, 0, 0)
}

func recordsKey[T name](buf []byte, slot slot, client T, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(slotKey(buf, slot), client), seq)
}
