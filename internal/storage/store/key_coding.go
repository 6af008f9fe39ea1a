package store

import (
	"encoding/binary"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// The keys of a pack are in order, so each repeats the start of the last. The rest is often part of a number.
// If it has only hexadecimal digits of one case, two of them share a byte.

// These say how the rest of a key is stored, and take the lowest bits of its length.
const (
	asItIs = iota
	lowerDigits
	upperDigits
	alphabetBits = 2
)

var alphabets = [...]string{lowerDigits: "0123456789abcdef", upperDigits: "0123456789ABCDEF"}

// digits has a byte's value as a digit in the low four bits. The high four have the alphabets that the byte is in.
var digits = func() (digits [256]byte) {
	for alphabet, all := range alphabets {
		for value := range len(all) {
			digits[all[value]] |= byte(alphabet<<4 | value)
		}
	}
	return digits
}()

func appendKey(buf, last, key []byte) []byte {
	repeated := codec.CommonPrefix(last, key)
	rest := key[repeated:]
	buf = codec.AppendUint(buf, repeated)
	if 0 < len(rest) && len(rest) <= wordSize && len(key) >= wordSize {
		if pairs, ok := packDecimal(binary.BigEndian.Uint64(key[len(key)-wordSize:]), len(rest)); ok {
			buf = append(buf, byte(len(rest)<<alphabetBits|upperDigits))
			return binary.BigEndian.AppendUint32(buf, pairs)[:len(buf)+(len(rest)+1)/2]
		}
	}
	sizeAt := len(buf)
	buf = codec.AppendUint(buf, len(rest)<<alphabetBits)
	start, within := len(buf), byte(0xff)
	buf = slices.Grow(buf, len(rest))[:start+(len(rest)+1)/2]
	for i := range buf[start:] {
		high, low := digits[rest[2*i]], digits[rest[min(2*i+1, len(rest)-1)]]
		buf[start+i], within = high<<4|low&15, within&high&low
	}
	if within>>4 == asItIs {
		return append(buf[:start], rest...)
	}
	buf[sizeAt] |= min(within>>4, upperDigits)
	return buf
}

// packDecimal codes the last few bytes of a word all at once, if they are decimal digits. The pairs begin the result.
func packDecimal(word uint64, count int) (pairs uint32, ok bool) {
	const ones = 0x0101010101010101
	word = (word ^ '0'*ones) << (8 * (wordSize - count) & 63)
	ok = (word|(word+6*ones))&(0xf0*ones) == 0
	word = (word | word>>4) & 0x00ff00ff00ff00ff
	word = (word | word>>8) & 0x0000ffff0000ffff
	return uint32(word | word>>16), ok
}

// readKey changes the last key into the next.
func readKey(key []byte, r *codec.Reader) []byte {
	repeated, rest := r.Uint(), r.Uint()
	size, alphabet := int(rest>>alphabetBits), rest&(1<<alphabetBits-1)
	if repeated > uint64(len(key)) || alphabet > upperDigits {
		r.Fail()
		return key
	}
	if key = key[:repeated]; alphabet == asItIs {
		return append(key, r.Take(size)...)
	}
	all := alphabets[alphabet]
	for _, pair := range r.Take((size + 1) / 2) {
		key = append(key, all[pair>>4], all[pair&15])
	}
	return key[:min(len(key), int(repeated)+size)]
}

// putSize puts the length of buf[start:] before it, where some bytes were left for that.
func putSize(buf []byte, start, left int) []byte {
	switch size := len(buf) - start; {
	case left == 1 && size < 1<<7:
		buf[start-1] = byte(size)
	case left == 2 && 1<<7 <= size && size < 1<<14:
		buf[start-2], buf[start-1] = byte(size)|0x80, byte(size>>7)
	default:
		var room [binary.MaxVarintLen64]byte
		buf = slices.Replace(buf, start-left, start, codec.AppendUint(room[:0], size)...)
	}
	return buf
}
