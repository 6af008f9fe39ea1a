package compact

import "math/bits"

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
	tag uint16
	template
	prefix place
	_      [2]byte // A set fills a line of the cache.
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
		if g := &set[i]; g.tag == tag && g.number != 0 && e.follow(g, deadline) {
			return true
		}
	}
	return false
}

// learn makes the shape that has just ended the first guess for a signature.
func (e *Encoder) learn(s signature, deadline uint64, number int) {
	if number == 0 || deadline != 0 && !isUsual(deadline) {
		return
	}
	if t := e.templates.of(number, e.shape); t.number != 0 {
		set, tag := e.guesses.of(s)
		copy(set[1:], set[:])
		set[0] = guess{tag: tag, template: t}
	}
}

// writeSignature returns that of the write at an offset, and the deadline of its head.
// It takes in the first bytes of the change, of the answer's results and of the head, as lengths alone leave many shapes alike.
func writeSignature(in []byte, at int) (_ signature, deadline uint64) {
	_, at = shortStringAt(in, at)
	change := at + fixedSize
	if change > len(in) {
		return ofWrite, 0
	}
	changeSize := int(in[change-1])
	answer, keyAt := shortStringAt(in, change+changeSize+fixedSize)
	_, at = shortStringAt(in, keyAt)
	head, events := shortStringAt(in, at)
	if events >= len(in) {
		return ofWrite, 0
	}
	count := in[events]
	at = events + 1
	for range count {
		for _, at = shortStringAt(in, at); at < len(in) && in[at] >= 0x80; {
			at++
		}
		_, at = shortStringAt(in, at+1)
	}
	s := signature(changeSize|(keyAt-answer)<<8|(events-head)<<16|int(count)<<24)<<1 | signature(uint(at-len(in))>>(bits.UintSize-1))
	if changeSize > 0 {
		s ^= signature(in[change]) << 32
	}
	if size := answer + outcomeSize + 1; size < keyAt && in[size-1] == resultTag {
		s ^= signature(in[size]) << 40
	}
	if deadline = deadlineOf(in[head:events]); deadline != 0 {
		head += 1 + fixedSize
	}
	return (ofWrite ^ s ^ signature(in[head])<<48).with(0), deadline
}

// shortStringAt is a stringAt for under 16 KiB, which the compiler can inline. The caller must check that the end lies within the bytes.
func shortStringAt(in []byte, at int) (from, to int) {
	if uint(at) < uint(len(in)) && in[at] < 0x80 {
		return at + 1, at + 1 + int(in[at])
	}
	if at+1 < len(in) && 0 < in[at+1] && in[at+1] < 0x80 {
		return at + 2, at + 2 + int(in[at]&0x7f) + int(in[at+1])<<7
	}
	return unknown, unknown
}
