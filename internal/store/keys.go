package store

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/internal/codec"
)

// A key is a kind, a shard and a name.
const (
	kindEvent   = 'e' // key, field, position: client, seq, text
	kindHead    = 'h' // key: head
	kindRecord  = 'r' // client, seq: fingerprint, answer
	kindSummary = 's' // KeptFrom, data

	prefixSize = 5
)

// dataKinds are the kinds that a snapshot carries, in order.
var dataKinds = []byte{kindEvent, kindHead, kindRecord}

var (
	replayKey  = []byte("t")
	versionKey = []byte("v")
)

func prefix(buf []byte, kind byte, shard uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buf, kind), shard)
}

func span(kind byte, shard uint32) (start, end []byte) {
	return prefix(nil, kind, shard), prefix(nil, kind, shard+1)
}

func headKey[T string | []byte](buf []byte, shard uint32, key T) []byte {
	return append(prefix(buf, kindHead, shard), key...)
}

func eventKey[T string | []byte](buf []byte, shard uint32, key, field T, position uint64) []byte {
	buf = codec.AppendBytes(prefix(buf, kindEvent, shard), key)
	return binary.BigEndian.AppendUint64(codec.AppendBytes(buf, field), position)
}

func recordKey[T string | []byte](buf []byte, shard uint32, client T, seq uint64) []byte {
	buf = codec.AppendBytes(prefix(buf, kindRecord, shard), client)
	return binary.BigEndian.AppendUint64(buf, seq)
}

// lastNumber returns the position of an event's key, or the seq of a completion record's.
func lastNumber(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:])
}
