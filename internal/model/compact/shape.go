package compact

import "math"

// A coded entry is one or more shapes, each followed by its values. A shape is a list of steps:
//
//	a byte for the length of a literal, the literal, an operation, a byte for its argument
//
// The decoder copies the literal to the entry, and then does the operation. These numbers are stored in files.
const (
	// opEnd ends the shape. Its argument is 1 if another shape follows.
	opEnd = iota
	// opValue copies as many bytes from the values as its argument says.
	opValue
	// opAgain repeats the shape's earlier opValue that its argument numbers.
	opAgain
	// opBytes copies a string from the values, without its length.
	opBytes
	// opText copies a string from the values, with its length.
	opText
	// opClient copies a name of the clients' table.
	opClient
	// opKey writes a key after its length. The values have a name of the shapes' table for its prefix, and then the rest.
	opKey
	// opTime writes nothing. It notes that the last eight bytes are the entry's time.
	opTime
	// opSeq writes the seven bytes of a seq. The values have its distance from the entry's time.
	opSeq
	// opDeadline writes nothing. It notes a deadline that lies as many days after the entry's time as the argument
	// says, and then as far on as the values say.
	opDeadline
	// These write that deadline, in eight bytes and as a varint.
	opDeadlineFixed
	opDeadlineVarint
)

const (
	// maxByte bounds a literal's length and an argument.
	maxByte = math.MaxUint8
	// maxRepeatable is how many of a shape's first values an opAgain can name.
	maxRepeatable = 8

	fixedSize, seqSize = 8, 7
	// day is in microseconds, like all times in an entry.
	day = 24 * 60 * 60 * 1_000_000
)

// shortSize is how many bytes are moved at once in place of fewer. That is far cheaper than a call to copy them.
const shortSize = 32

// moveShort copies two halves, as the compiler would make a call to copy the whole.
func moveShort(to, from []byte) {
	type half = [shortSize / 2]byte
	*(*half)(to[shortSize/2:]), *(*half)(to) = half(from[shortSize/2:]), half(from)
}

// appendShort appends from[:size]. It may overwrite more of buf's spare capacity.
func appendShort(buf, from []byte, size int) []byte {
	if at := len(buf); size <= shortSize && len(from) >= shortSize && cap(buf)-at >= shortSize {
		moveShort(buf[at:at+shortSize], from)
		return buf[:at+size]
	}
	return append(buf, from[:size]...)
}
