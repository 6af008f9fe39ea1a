package store

import (
	"bytes"
	"encoding/binary"
	"math"
)

// The first byte of a key is its kind. The kinds that Pebble compacts sort
// before the segments, so that no compaction's range reaches a segment.
//
//	f slot epoch                   that epoch erased heads, which compaction has yet to drop
//	g epoch slot number offset     a hole: how many erased events start there, in that pack of texts
//	h slot key                     a head, and stretches of early events
//	h slot key field position      a stretch of later events, up to that position
//	h slot 0xff time key           a deadline
//	m                              the last epoch, the last slot and ReplayFrom
//	n shard                        the shard's slot
//	o shard                        the shard's summary
//	r epoch slot client seq        a pack of completion records, up to that one
//	t epoch slot number            a pack of event texts
//	r|t epoch noSlot               what is known of the segment that ends here
const (
	kindErased   = 'f'
	kindHole     = 'g'
	kindHead     = 'h'
	kindProgress = 'm'
	kindSlot     = 'n'
	kindSummary  = 'o'
	kindRecords  = 'r'
	kindTexts    = 't'
)

// A slot holds one shard's data from one Replace to the next. Slots count from 1.
type slot uint32

const noSlot slot = math.MaxUint32

const (
	headPrefixSize = 1 + 4
	packPrefixSize = 1 + 8 + 4
)

type name interface{ string | []byte }

// appendName encodes names in the order of compareNames.
func appendName[T name](buf []byte, name T) []byte {
	return append(binary.BigEndian.AppendUint16(buf, uint16(len(name))), name...)
}

func compareNames(a, b []byte) int {
	if len(a) != len(b) {
		return len(a) - len(b)
	}
	return bytes.Compare(a, b)
}

func shardKey(kind byte, shard uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{kind}, shard)
}

func headPrefix(buf []byte, slot slot) []byte {
	return binary.BigEndian.AppendUint32(append(buf, kindHead), uint32(slot))
}

func headKey[T name](buf []byte, slot slot, key T) []byte {
	return appendName(headPrefix(buf, slot), key)
}

// splitHeadKey takes apart the key of a head, or else of a stretch.
func splitHeadKey(key []byte) (recordKey []byte, isHead bool) {
	size, rest := int(binary.BigEndian.Uint16(key[headPrefixSize:])), key[headPrefixSize+2:]
	return rest[:size], len(rest) == size
}

func stretchKey[T name](buf []byte, slot slot, key, field T, last uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(headKey(buf, slot, key), field), last)
}

// deadlinePrefix sorts after a slot's heads, as no key is that long.
func deadlinePrefix(slot slot) []byte { return append(headPrefix(nil, slot), 0xff) }

func deadlineKey[T name](slot slot, at uint64, key T) []byte {
	return append(binary.BigEndian.AppendUint64(deadlinePrefix(slot), at), key...)
}

// keySlot returns the slot in a key of kindHead or kindErased.
func keySlot(key []byte) slot { return slot(binary.BigEndian.Uint32(key[1:])) }

func erasedKey(slot slot, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{kindErased}, uint32(slot)), epoch)
}

func holeKey(slot slot, s stretch) []byte {
	key := binary.BigEndian.AppendUint64(packPrefix(nil, kindHole, s.epoch, slot), s.pack)
	return binary.BigEndian.AppendUint64(key, s.offset)
}

func packPrefix(buf []byte, kind byte, epoch uint64, slot slot) []byte {
	buf = binary.BigEndian.AppendUint64(append(buf, kind), epoch)
	return binary.BigEndian.AppendUint32(buf, uint32(slot))
}

func packSlot(key []byte) slot {
	return slot(binary.BigEndian.Uint32(key[packPrefixSize-4:]))
}

func recordsKey[T name](buf []byte, epoch uint64, slot slot, client T, seq uint64) []byte {
	buf = appendName(packPrefix(buf, kindRecords, epoch, slot), client)
	return binary.BigEndian.AppendUint64(buf, seq)
}

func textsKey(buf []byte, epoch uint64, slot slot, number uint64) []byte {
	return binary.BigEndian.AppendUint64(packPrefix(buf, kindTexts, epoch, slot), number)
}
