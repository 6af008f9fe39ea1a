package compact

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// To find the holes, build a shape and look it up costs more than to check bytes against a known shape.
// So the encoder first tries the shapes that it last used for bytes with the same signature, which is a hash of a few
// lengths. A wrong guess costs only time: follow accepts a shape only if the decoder would give back the same bytes.

const signatureBits, ways = 8, 4

// A signature picks some guesses.
type signature uint64

func (s signature) with(n int) signature { return (s + signature(n) + 1) * 0x9e3779b97f4a7c15 }

// These begin the signatures of each kind of thing that has a shape.
const (
	ofTimes signature = iota << 56
	ofWrite
	ofHead
	ofAnswer
)

// A guess is a shape of the dictionary, and the prefix that its key last had. The tag has more bits of the signature.
type guess struct {
	tag           uint16
	shape, prefix place
}

// A place is that of a name in a table, whose number is 0 if there is none.
type place struct{ number, from, to uint16 }

func (t *table) place(number int) place {
	if number == 0 {
		return place{}
	}
	to := t.ends[number-1]
	return place{uint16(number), to - uint16(len(t.name(number))), to}
}

type guesses [1 << signatureBits][ways]guess

func (all *guesses) of(s signature) (_ *[ways]guess, tag uint16) {
	return &all[s>>(64-signatureBits)], uint16(s >> (48 - signatureBits))
}

// guess codes the next shape's bytes if it can, and reports whether it has. The deadline is theirs, or 0.
func (e *Encoder) guess(s signature, deadline uint64) bool {
	set, tag := e.guesses.of(s)
	for i := range set {
		if g := &set[i]; g.tag == tag && g.shape.number != 0 && e.follow(g, deadline) {
			return true
		}
	}
	return false
}

// learn makes a shape the first guess for a signature.
func (e *Encoder) learn(s signature, number int) {
	if set, tag := e.guesses.of(s); number != 0 {
		copy(set[1:], set[:])
		set[0] = guess{tag: tag, shape: e.dictionary.shapes.place(number)}
	}
}

// follow is the reverse of Dictionary.DecodePart, for one shape. It refuses any that has an opBytes.
func (e *Encoder) follow(g *guess, deadline uint64) bool {
	var (
		repeatable [maxRepeatable]struct{ from, to int }
		values     int
	)
	in, at, time := e.entry, e.done, e.time
	shape, out := e.dictionary.shapes.bytes[g.shape.from:g.shape.to], codec.AppendUint(e.out, g.shape.number)
	for {
		size := int(shape[0])
		if size > len(in)-at || !sameStart(in[at:], shape[1:], size) {
			return false
		}
		op, argument := shape[size+1], int(shape[size+2])
		at, shape = at+size, shape[size+3:]
		rest := in[at:]
		switch op {
		case opEnd:
			if (argument == 0) != (len(rest) == 0) {
				return false
			}
			e.out, e.done, e.time = out, at, time
			return true
		case opValue:
			if argument > len(rest) {
				return false
			}
			if out = appendShort(out, rest, argument); values < maxRepeatable {
				repeatable[values].from, repeatable[values].to, values = at, at+argument, values+1
			}
			at += argument
		case opAgain:
			earlier := in[repeatable[argument].from:repeatable[argument].to]
			if len(earlier) > len(rest) || !sameStart(rest, in[repeatable[argument].from:], len(earlier)) {
				return false
			}
			at += len(earlier)
		case opText, opClient, opKey:
			from, to := stringAt(in, at)
			switch {
			case to == unknown:
				return false
			case op == opText:
				out = append(out, in[at:to]...)
			case op == opClient:
				out = e.AppendClient(out, in[from:to])
			default:
				out = e.appendKey(out, in[from:], to-from, &g.prefix)
			}
			at = to
		case opTime:
			time = binary.LittleEndian.Uint64(in[at-fixedSize:])
		case opSeq:
			if len(rest) < fixedSize {
				return false
			}
			out, at = appendSeq(out, rest, time), at+seqSize
		case opDeadline:
			if daysTo(deadline, time) != uint64(argument) {
				return false
			}
			out = AppendDistance(out, time+uint64(argument)*day, deadline)
		case opDeadlineFixed:
			if len(rest) < fixedSize || binary.LittleEndian.Uint64(rest) != deadline {
				return false
			}
			at += fixedSize
		case opDeadlineVarint:
			var n uint64
			if n, at = varint(in, at); at == unknown || n != deadline {
				return false
			}
		default:
			return false
		}
	}
}

// sameStart compares the first bytes of two strings, which both have at least that many.
func sameStart(a, b []byte, size int) bool {
	if size <= 8 && len(a) >= 8 && len(b) >= 8 {
		return (binary.LittleEndian.Uint64(a)^binary.LittleEndian.Uint64(b))<<(64-8*uint(size)) == 0
	}
	return string(a[:size]) == string(b[:size])
}

// writeSignature returns that of the write at an offset, and the deadline of its head.
func writeSignature(in []byte, at int) (_ signature, deadline uint64) {
	_, at = stringAt(in, at)
	if at += fixedSize; at > len(in) {
		return ofWrite, 0
	}
	change := int(in[at-1])
	answer, keyAt := stringAt(in, at+change+fixedSize)
	_, at = stringAt(in, keyAt)
	head, events := stringAt(in, at)
	count, at := varint(in, events)
	for left := count; left > 0 && at != unknown; left-- {
		_, at = stringAt(in, at)
		_, at = varint(in, at)
		_, at = stringAt(in, at)
	}
	if at == unknown {
		return ofWrite, 0
	}
	lengths := change | (keyAt-answer)<<8 | (events-head)<<16 | int(count)<<24
	return ofWrite.with(lengths<<1 | min(len(in)-at, 1)), deadlineOf(in[head:events])
}
