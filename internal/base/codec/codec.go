// Package codec reads and writes the varints and byte strings that the log and
// the links between nodes are made of. Reading copies nothing.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"
)

// ErrMalformed reports input that no writer could have produced.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends n as a varint.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int32 | ~int64](buf []byte, n T) []byte {
	return binary.AppendUvarint(buf, uint64(n))
}

// AppendUints appends a varint for each number.
func AppendUints(buf []byte, numbers ...uint64) []byte {
	at := len(buf)
	buf = slices.Grow(buf, len(numbers)*binary.MaxVarintLen64)
	buf = buf[:cap(buf)]
	for _, n := range numbers {
		for ; n >= 0x80; n >>= 7 {
			buf[at] = byte(n) | 0x80
			at++
		}
		buf[at] = byte(n)
		at++
	}
	return buf[:at]
}

// AppendFixed appends n in eight bytes, which suits hashes and times.
func AppendFixed(buf []byte, n uint64) []byte {
	return binary.LittleEndian.AppendUint64(buf, n)
}

// AppendBool appends b in one byte.
func AppendBool(buf []byte, b bool) []byte {
	if b {
		return append(buf, 1)
	}
	return append(buf, 0)
}

// AppendBytes appends s after its length.
func AppendBytes[T ~string | ~[]byte](buf []byte, s T) []byte {
	return append(AppendUint(buf, len(s)), s...)
}

// Reader takes values off the front of a buffer. After the first fault it
// returns zeros, so callers check Err once, at the end.
type Reader struct {
	buf []byte
	// at is where the next value starts. Moving it is cheaper than cutting buf.
	at     int
	failed bool
}

// NewReader returns a reader of buf.
func NewReader(buf []byte) Reader {
	return Reader{buf: buf}
}

// Reset makes r a reader of buf.
func (r *Reader) Reset(buf []byte) { r.buf, r.at, r.failed = buf, 0, false }

// Len returns the number of bytes left.
func (r *Reader) Len() int { return len(r.buf) - r.at }

// More reports whether any bytes are left.
func (r *Reader) More() bool { return r.at < len(r.buf) }

// Peek returns the next byte, which must be there, and does not take it.
func (r *Reader) Peek() byte { return r.buf[r.at] }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() {
	r.at, r.failed = len(r.buf), true
}

// Uint reads a varint.
func (r *Reader) Uint() (n uint64) {
	if n, r.at = varint(r.buf, r.at); r.at < 0 {
		r.Fail()
	}
	return n
}

// Uints fills a list with varints, at less cost than Uint for each.
func (r *Reader) Uints(numbers []uint64) {
	buf, at := r.buf, r.at
	for i := range numbers {
		numbers[i], at = varint(buf, at)
	}
	r.at = at
	if at < 0 {
		r.Fail()
	}
}

// varint returns the number at an offset, and where it ends. If there is none it returns 0 and -1.
func varint(buf []byte, at int) (n uint64, end int) {
	for shift := uint(0); uint(at) < uint(len(buf)) && shift < 64; shift += 7 {
		b := buf[at]
		at++
		n |= uint64(b&0x7f) << shift
		if b < 0x80 && (shift < 63 || b <= 1) {
			return n, at
		}
	}
	return 0, -1
}

// Count reads the length of a list whose items take at least a byte each, so
// that a false length cannot make the caller allocate without bound.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Fixed reads what AppendFixed wrote.
func (r *Reader) Fixed() uint64 {
	if r.Len() < 8 {
		r.Fail()
		return 0
	}
	r.at += 8
	return binary.LittleEndian.Uint64(r.buf[r.at-8:])
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Bytes reads a byte string. The result shares the reader's buffer.
func (r *Reader) Bytes() []byte {
	// Most strings are short, and have their length in one byte.
	if buf, at := r.buf, r.at; uint(at) < uint(len(buf)) && buf[at] < 0x80 {
		if end := at + 1 + int(buf[at]); end <= len(buf) {
			r.at = end
			return buf[at+1 : end : end]
		}
	}
	n := r.Count()
	r.at += n
	return r.buf[r.at-n : r.at : r.at]
}

// Take is Bytes for a string whose length is known.
func (r *Reader) Take(n int) []byte {
	if n > r.Len() {
		r.Fail()
		return nil
	}
	r.at += n
	return r.buf[r.at-n : r.at : r.at]
}

// CommonPrefix returns how many bytes two strings begin with alike.
func CommonPrefix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	for ; n+8 <= size; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}

// View returns the bytes of s without copying them. They must not be changed.
func View(s string) []byte {
	return unsafe.Slice(unsafe.StringData(s), len(s))
}

// ViewString returns b as a string without copying it. It must not be changed while the string is in use.
func ViewString(b []byte) string {
	return unsafe.String(unsafe.SliceData(b), len(b))
}
