package compact

import (
	"encoding/binary"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A template is a shape that is laid out for checking bytes against it, eight at a time. It has the shape's number,
// and the index of its first run.
type template struct{ number, run uint16 }

// A run stands for neighbouring literals, opValues and opAgains, whose bytes lie at fixed offsets. Any other operation ends it.
type run struct {
	size uint16
	// These bound its parts of the lists.
	words, holes [2]uint16
	op, argument byte
}

// A word has eight bytes of a run, and a mask of those that are literal. A run's last word ends with the run.
// So that word may overlap the one before, or begin before the run.
type word struct{ bytes, mask uint64 }

// A hole is up to eight bytes of an opValue or an opAgain.
type hole struct {
	// at is the offset of a word that has the hole. Shifts by before and by beyond remove the word's other bytes.
	at             int16
	before, beyond byte
	// kept is how many bytes go to the values. The hole's bytes go to a register, and must equal those of the register like.
	kept, register, like byte
}

// Each repeatable value has two registers, as a varint may have ten bytes. All other holes share the last register.
const registers, spareRegister = 4 * maxRepeatable, 4*maxRepeatable - 1

// templates has the parts of an encoder's templates, end to end.
type templates struct {
	runs  []run
	words []word
	holes []hole

	registers [registers]uint64
}

// isFull leaves room for the largest shape, in indexes of 16 bits.
func (ts *templates) isFull() bool { return len(ts.runs)+len(ts.words)+len(ts.holes) > 16<<10 }

// add refuses a shape that has an opBytes, as nothing shows where those bytes end.
func (ts *templates) add(number int, shape []byte) (_ template, ok bool) {
	var (
		bytesRoom, maskRoom [maxNameSize]byte
		sizes               [maxRepeatable]int
		values              int
	)
	t := template{uint16(number), uint16(len(ts.runs))}
	// Both begin with the eight bytes before the run.
	bytes, mask, firstHole := bytesRoom[:fixedSize], maskRoom[:fixedSize], len(ts.holes)
	addHoles := func(size int, kept bool, value int) {
		for part := 0; size > 0; part, size = part+1, size-fixedSize {
			n := min(size, fixedSize)
			h := hole{at: int16(len(bytes) - fixedSize), beyond: byte(64 - 8*n), register: spareRegister, like: spareRegister}
			if value < maxRepeatable {
				h.like = byte(2*value + part)
			}
			if kept {
				h.kept, h.register = byte(n), h.like
			}
			ts.holes, bytes, mask = append(ts.holes, h), append(bytes, make([]byte, n)...), append(mask, make([]byte, n)...)
		}
	}
	for len(shape) > 0 {
		size := int(shape[0])
		op, argument := shape[size+1], shape[size+2]
		for _, b := range shape[1 : size+1] {
			bytes, mask = append(bytes, b), append(mask, 0xff)
		}
		switch shape = shape[size+3:]; {
		case op == opBytes || op == opValue && argument > 2*fixedSize:
			return t, false
		case op == opValue:
			if addHoles(int(argument), true, values); values < maxRepeatable {
				sizes[values], values = int(argument), values+1
			}
		case op == opAgain:
			addHoles(sizes[argument], false, int(argument))
		default:
			ts.addRun(bytes, mask, firstHole, op, argument)
			bytes, mask, firstHole = bytes[:fixedSize], mask[:fixedSize], len(ts.holes)
		}
	}
	return t, true
}

func (ts *templates) addRun(bytes, mask []byte, firstHole int, op, argument byte) {
	size, firstWord := len(bytes)-fixedSize, len(ts.words)
	last := size - fixedSize
	for at := 0; at < size; at += fixedSize {
		from := fixedSize + min(at, last)
		ts.words = append(ts.words, word{load(bytes, from), load(mask, from)})
	}
	for i := firstHole; i < len(ts.holes); i++ {
		h := &ts.holes[i]
		h.at, h.before = min(h.at, int16(last)), byte(8*max(int(h.at)-last, 0))
	}
	words, holes := [2]uint16{uint16(firstWord), uint16(len(ts.words))}, [2]uint16{uint16(firstHole), uint16(len(ts.holes))}
	ts.runs = append(ts.runs, run{uint16(size), words, holes, op, argument})
}

func load(in []byte, at int) uint64 { return binary.LittleEndian.Uint64(in[at : at+fixedSize]) }

// match reports whether a run's bytes lie at an offset, and appends their values. It may overwrite more of out's spare capacity.
func (ts *templates) match(out, in []byte, at int, r *run) (_ []byte, ok bool) {
	last := at + int(r.size) - fixedSize
	if last < 0 || last+fixedSize > len(in) {
		return out, false
	}
	differ := uint64(0)
	for i, w := range ts.words[r.words[0]:r.words[1]] {
		differ |= (load(in, min(at+fixedSize*i, last)) ^ w.bytes) & w.mask
	}
	holes := ts.holes[r.holes[0]:r.holes[1]]
	out = slices.Grow(out, fixedSize*len(holes))
	end := len(out)
	for i := range holes {
		h := &holes[i]
		value := load(in, at+int(h.at)) >> (h.before % 64)
		ts.registers[h.register%registers] = value
		differ |= (value ^ ts.registers[h.like%registers]) << (h.beyond % 64)
		binary.LittleEndian.PutUint64(out[end:end+fixedSize], value)
		end += int(h.kept)
	}
	return out[:end], differ == 0
}

// follow is the reverse of Dictionary.DecodePart, for one shape. It writes nothing unless all the shape's bytes match, though it may give numbers to names.
func (e *Encoder) follow(g *guess, deadline uint64) (ok bool) {
	in, at, time, out := e.entry, e.done, e.time, codec.AppendUint(e.out, g.number)
	for next := g.run; ; next++ {
		r := &e.templates.runs[next]
		if r.size > 0 {
			if out, ok = e.templates.match(out, in, at, r); !ok {
				return false
			}
			at += int(r.size)
		}
		switch rest := len(in) - at; r.op {
		case opEnd:
			if ok = (r.argument == 0) == (rest == 0); ok {
				e.out, e.done, e.time = out, at, time
			}
			return ok
		case opText, opClient, opKey:
			from, to := stringAt(in, at)
			switch {
			case to == unknown:
				return false
			case r.op == opText:
				out = append(out, in[at:to]...)
			case r.op == opClient:
				out = e.AppendClient(out, in[from:to])
			default:
				out = e.appendKey(out, in[from:], to-from, &g.prefix)
			}
			at = to
		case opTime:
			time = load(in, at-fixedSize)
		case opSeq:
			if rest < fixedSize {
				return false
			}
			out, at = appendSeq(out, in[at:], time), at+seqSize
		case opDeadline:
			if daysTo(deadline, time) != uint64(r.argument) {
				return false
			}
			out = AppendDistance(out, time+uint64(r.argument)*day, deadline)
		case opDeadlineFixed:
			if rest < fixedSize || load(in, at) != deadline {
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
