package compact

import (
	"encoding/binary"
	"math/bits"
)

// The sizes of a write's varints follow no pattern, so a loop over their bytes would be mispredicted about once each.
// These functions have none. They may overwrite more of a buffer's spare capacity.

// continued has the bit of each byte of a varint that says that another follows.
const continued = 0x8080808080808080

// spread puts each seven bits of a number below 1<<56 in a byte.
func spread(n uint64) uint64 {
	n = n&0xfffffff | n>>28<<32
	n = n&0x00003fff00003fff | n&0x0fffc0000fffc000<<2
	return n&0x007f007f007f007f | n&0x3f803f803f803f80<<1
}

// appendSigned is binary.AppendVarint.
func appendSigned(buf []byte, signed int64) []byte {
	n := uint64(signed<<1 ^ signed>>63)
	if n >= 1<<56 {
		return binary.AppendUvarint(buf, n)
	}
	n = spread(n)
	last := (bits.Len64(n|1) - 1) & 56
	return binary.LittleEndian.AppendUint64(buf, n|continued&(1<<last-1))[:len(buf)+last>>3+1]
}

// appendNumber appends that of a name, as a varint.
func appendNumber(buf []byte, number int) []byte {
	long := int(uint(0x7f-number) >> (bits.UintSize - 1))
	return append(buf, byte(number|long<<7), byte(number>>7))[:len(buf)+1+long]
}
