package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// The layout of a segment's content. Numbers are little-endian, checksums are XXH64.
//
//	segment header   magic 4, version 4, number 8, salt 8, checksum 8
//	batch header     salt 8, position 8, body length 8, body checksum 8, checksum 8
//	batch body       for each record: length 8, payload
//
// A batch's last record may be padding, which has paddingFlag in its length and is never replayed.
const (
	magic         = "WBWL"
	formatVersion = 2

	segmentHeaderSize = 32
	batchHeaderSize   = 40
	recordHeaderSize  = 8
	checksumSize      = 8

	paddingFlag = 1 << 63
)

var order = binary.LittleEndian

// seal fills a header's last bytes with the checksum of the others.
func seal(header []byte) {
	fields := len(header) - checksumSize
	order.PutUint64(header[fields:], xxhash.Sum64(header[:fields]))
}

func sealed(header []byte) bool {
	fields := len(header) - checksumSize
	return order.Uint64(header[fields:]) == xxhash.Sum64(header[:fields])
}

func encodeSegmentHeader(number, salt uint64) []byte {
	header := make([]byte, segmentHeaderSize)
	copy(header, magic)
	order.PutUint32(header[4:], formatVersion)
	order.PutUint64(header[8:], number)
	order.PutUint64(header[16:], salt)
	seal(header)
	return header
}

// decodeSegmentHeader returns the salt of the segment with the given number.
// A format that is merely unknown is not damage: the caller must not react to
// it by discarding the log.
func decodeSegmentHeader(header []byte, number uint64) (salt uint64, err error) {
	if string(header[:4]) != magic || !sealed(header) {
		return 0, damaged("segment %d has a bad header", number)
	}
	if version := order.Uint32(header[4:]); version != formatVersion {
		return 0, fmt.Errorf("wal: segment %d has format version %d, and this program reads version %d",
			number, version, formatVersion)
	}
	if found := order.Uint64(header[8:]); found != number {
		return 0, damaged("the file of segment %d holds segment %d", number, found)
	}
	return order.Uint64(header[16:]), nil
}

type batchHeader struct {
	position     uint64 // of the header's first byte
	bodyLength   uint64
	bodyChecksum uint64
}

// finishBatch fills in the header for which batch begins with room.
func finishBatch(batch []byte, salt, position uint64) {
	body := batch[batchHeaderSize:]
	order.PutUint64(batch, salt)
	order.PutUint64(batch[8:], position)
	order.PutUint64(batch[16:], uint64(len(body)))
	order.PutUint64(batch[24:], xxhash.Sum64(body))
	seal(batch[:batchHeaderSize])
}

// decodeBatchHeader reports whether data begins with a whole batch header that
// was written with salt.
func decodeBatchHeader(data []byte, salt uint64) (batchHeader, bool) {
	if len(data) < batchHeaderSize || order.Uint64(data) != salt || !sealed(data[:batchHeaderSize]) {
		return batchHeader{}, false
	}
	return batchHeader{
		position:     order.Uint64(data[8:]),
		bodyLength:   order.Uint64(data[16:]),
		bodyChecksum: order.Uint64(data[24:]),
	}, true
}

// firstRecord splits a batch's body. The payload is nil for padding, and size is 0 if the record overruns the body.
func firstRecord(body []byte) (payload []byte, size int) {
	if len(body) < recordHeaderSize || order.Uint64(body)&^paddingFlag > uint64(len(body)-recordHeaderSize) {
		return nil, 0
	}
	size = recordHeaderSize + int(order.Uint64(body)&^paddingFlag)
	if order.Uint64(body)&paddingFlag != 0 {
		return nil, size
	}
	return body[recordHeaderSize:size:size], size
}

func (h batchHeader) matches(body []byte) bool {
	return h.bodyChecksum == xxhash.Sum64(body)
}

// nextSalt scrambles a salt into its successor.
func nextSalt(salt uint64) uint64 {
	return xxhash.Sum64(order.AppendUint64(nil, salt))
}
