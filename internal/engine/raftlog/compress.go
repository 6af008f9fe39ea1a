package raftlog

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
)

// Writes repeat the names of keys, fields and clients, so compression spares the disk a third of the log.
// A compressed record is itemCompressed, and then the plain one in blocks, each compressed by itself and after its length.

// blockSize is small, as to read an entry back takes all of its block.
const blockSize = 8 << 10

// blocks has the offset of each in a compressed record, and last that record's length. It is empty for a plain record.
type blocks []int

// locate turns the place of some bytes in a plain record into their place in the shared log, where the record has a position.
func (b blocks) locate(p *place, record uint64) {
	offset := p.position
	if p.position += record; len(b) > 0 {
		start, end := b[offset/blockSize], b[(offset+uint64(p.size)-1)/blockSize+1]
		p.position, p.span, p.skip = record+uint64(start), uint32(end-start), uint32(offset%blockSize)
	}
}

// compressor holds scratch space.
type compressor struct {
	stored, block []byte
	blocks        blocks
}

// compress returns the record as it is if that would gain little. Its results are good until the next call.
func (c *compressor) compress(record []byte) ([]byte, blocks) {
	if len(record) < durable.BlockSize {
		return record, nil
	}
	c.stored, c.blocks = append(c.stored[:0], itemCompressed), append(c.blocks[:0], 1)
	for plain := range slices.Chunk(record, blockSize) {
		c.block = s2.Encode(c.block[:cap(c.block)], plain)
		c.stored = codec.AppendBytes(c.stored, c.block)
		c.blocks = append(c.blocks, len(c.stored))
	}
	stored := c.stored
	if cap(stored) > maxUnused {
		c.stored = nil
	}
	if len(stored) > len(record)-len(record)/8 {
		return record, nil
	}
	return stored, c.blocks
}

// expand appends to plain what the blocks in stored hold, from an offset on.
func expand(plain, stored []byte, from int) (_ []byte, at blocks, ok bool) {
	at = blocks{from}
	for r := codec.NewReader(stored[from:]); r.More(); at = append(at, len(stored)-r.Len()) {
		block := r.Bytes()
		size, err := s2.DecodedLen(block)
		if err != nil || size > blockSize || size < blockSize && r.More() {
			return nil, nil, false
		}
		plain = slices.Grow(plain, size)[:len(plain)+size]
		if _, err := s2.Decode(plain[len(plain)-size:], block); err != nil {
			return nil, nil, false
		}
	}
	return plain, at, true
}
