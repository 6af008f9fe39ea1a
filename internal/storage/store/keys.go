package store

import (
	"bytes"
	"encoding/binary"
	"math"
)

// The first byte of a key is its kind. The kinds that Pebble compacts sort
// before the segments, so that no compaction's range reaches a segment.
//
//	d slot key                     the record's cuts that are not yet settled
//	e epoch                        that epoch erased heads, which a merge has yet to drop
//	f slot epoch                   likewise for the slot's lists, and a compaction
//	g epoch slot number offset     a hole: how many erased events start there, in that pack of texts
//	h slot key field position      the stretches of later events that end at that position
//	h slot 0xff time key           a deadline
//	m                              the last epoch, the last slot, ReplayFrom and the next pack's number
//	n shard                        the shard's slot, and whether that is lost
//	o shard                        the shard's summary
//	p epoch slot key               a pack of heads, up to that one
//	p epoch filterSlot word        a piece of the segment's filter
//	r epoch slot client seq        a pack of completion records, up to that one
//	t epoch slot number            a pack of event texts
//	p|r|t epoch noSlot             what is known of the segment that ends here
const (
	kindCut         = 'd'
	kindErasedHeads = 'e'
	kindErased      = 'f'
	kindHole        = 'g'
	kindList        = 'h'
	kindProgress    = 'm'
	kindSlot        = 'n'
	kindSummary     = 'o'
	kindHeads       = 'p'
	kindRecords     = 'r'
	kindTexts       = 't'
)

// A slot holds one shard's data from one Replace to the next. Slots count from 1.
type slot uint32

const (
	noSlot     slot = math.MaxUint32
	filterSlot      = noSlot - 1
)

const (
	listPrefixSize = 1 + 4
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

func listPrefix(buf []byte, slot slot) []byte {
	return binary.BigEndian.AppendUint32(append(buf, kindList), uint32(slot))
}

func stretchPrefix[T name](buf []byte, slot slot, key T) []byte {
	return appendName(listPrefix(buf, slot), key)
}

// stretchBounds returns the range of a record's later stretches. No field's name is long enough to reach its end.
func stretchBounds(slot slot, key []byte) (start, end []byte) {
	return append(stretchPrefix(nil, slot, key), 0), append(stretchPrefix(nil, slot, key), 0xff)
}

func stretchKey[T name](buf []byte, slot slot, key, field T, last uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(stretchPrefix(buf, slot, key), field), last)
}

func stretchEnd(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// deadlinePrefix sorts after a slot's stretches, as no key is that long.
func deadlinePrefix(slot slot) []byte { return append(listPrefix(nil, slot), 0xff) }

func deadlineKey[T name](slot slot, at uint64, key T) []byte {
	return append(binary.BigEndian.AppendUint64(deadlinePrefix(slot), at), key...)
}

func cutPrefix(slot slot) []byte { return binary.BigEndian.AppendUint32([]byte{kindCut}, uint32(slot)) }

func cutKey[T name](slot slot, key T) []byte { return appendName(cutPrefix(slot), key) }

// cutRecord returns the record's key in a key of kindCut.
func cutRecord(key []byte) []byte { return key[1+4+2:] }

// keySlot returns the slot in a key of kindCut, kindList or kindErased.
func keySlot(key []byte) slot { return slot(binary.BigEndian.Uint32(key[1:])) }

func erasedKey(slot slot, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{kindErased}, uint32(slot)), epoch)
}

func erasedHeadsKey(epoch uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindErasedHeads}, epoch)
}

func holeKey(slot slot, s stretch) []byte {
	key := binary.BigEndian.AppendUint64(packPrefix(nil, kindHole, s.epoch, slot), s.pack)
	return binary.BigEndian.AppendUint64(key, s.offset)
}

func packPrefix(buf []byte, kind byte, epoch uint64, slot slot) []byte {
	buf = binary.BigEndian.AppendUint64(append(buf, kind), epoch)
	return binary.BigEndian.AppendUint32(buf, uint32(slot))
}

func packEpoch(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func packSlot(key []byte) slot {
	return slot(binary.BigEndian.Uint32(key[packPrefixSize-4:]))
}

func headsKey(buf []byte, epoch uint64, slot slot, key []byte) []byte {
	return appendName(packPrefix(buf, kindHeads, epoch, slot), key)
}

func filterKey(epoch uint64, word int) []byte {
	return binary.BigEndian.AppendUint64(packPrefix(nil, kindHeads, epoch, filterSlot), uint64(word))
}

func recordsKey[T name](buf []byte, epoch uint64, slot slot, client T, seq uint64) []byte {
	buf = appendName(packPrefix(buf, kindRecords, epoch, slot), client)
	return binary.BigEndian.AppendUint64(buf, seq)
}

func textsKey(buf []byte, epoch uint64, slot slot, number uint64) []byte {
	return binary.BigEndian.AppendUint64(packPrefix(buf, kindTexts, epoch, slot), number)
}

func textsNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[packPrefixSize:]) }
