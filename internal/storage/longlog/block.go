package longlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// blockSize closes a block, which is the least that a reader reads.
const blockSize = 64 << 10

var (
	order      = binary.LittleEndian
	errGarbled = errors.New("the bytes are not those that were written")
)

// A block is consecutive entries of one shard.
type block struct {
	shard      uint32
	generation uint64
	before     Mark
	count      uint64
	// body has each entry's term, and its stored bytes with their length.
	body []byte
	// dictionary is set only on the way to a volume, if the stored bytes are in the compact coding.
	dictionary *compact.Dictionary
	// made is when it was written, by the log's clock. A volume has one for all its blocks.
	made time.Duration
}

func (b *block) last() uint64 { return b.before.Index + b.count }

func (b *block) appendHeader(buf []byte) []byte {
	buf = codec.AppendUints(buf, uint64(b.shard), b.generation, b.count)
	return appendMark(buf, b.before)
}

func decodeBlock(data []byte) (block, error) {
	r := codec.NewReader(data)
	b := block{shard: uint32(r.Uint()), generation: r.Uint(), count: r.Uint(), before: readMark(&r)}
	b.body = data[len(data)-r.Len():]
	return b, r.Err()
}

// entries share the block's bytes.
func (b *block) entries(yield func(Entry) bool) {
	for rest, index := b.body, b.before.Index+1; len(rest) > 0; index++ {
		e, size := firstEntry(rest, index)
		if rest = rest[size:]; !yield(e) {
			return
		}
	}
}

// firstEntry returns the entry that a body starts with, and the bytes that it takes there.
func firstEntry(body []byte, index uint64) (e Entry, size int) {
	r := codec.NewReader(body)
	e = Entry{Index: index, Term: r.Uint(), Stored: r.Bytes()}
	return e, len(body) - r.Len()
}

func appendMark(buf []byte, m Mark) []byte {
	return codec.AppendUints(buf, m.Index, m.Term, uint64(m.Checksum))
}

func readMark(r *codec.Reader) Mark {
	return Mark{Index: r.Uint(), Term: r.Uint(), Checksum: uint32(r.Uint())}
}

// seal adds the checksum of buf[from:].
func seal(buf []byte, from int) []byte {
	return order.AppendUint32(buf, crc32.Checksum(buf[from:], castagnoli))
}

// unseal refuses an empty content, whose checksum zeros would pass for.
func unseal(sealed []byte) ([]byte, error) {
	size := len(sealed) - crc32.Size
	if size <= 0 || crc32.Checksum(sealed[:size], castagnoli) != order.Uint32(sealed[size:]) {
		return nil, errGarbled
	}
	return sealed[:size], nil
}
