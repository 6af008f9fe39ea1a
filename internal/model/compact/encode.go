package compact

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
)

// Encoder codes entries, and builds their dictionary as it goes. Reset makes it ready for use.
type Encoder struct {
	guesses    guesses
	dictionary *Dictionary

	// entry is the one that is being coded. Its bytes before done are in the shape or the values.
	entry []byte
	done  int
	// out ends with a byte at shapeAt for the shape's number, and then the shape's values so far.
	out, shape []byte
	shapeAt    int
	// repeatable has the shape's first values, as an opAgain counts them.
	repeatable [maxRepeatable]uint64
	values     int
	time       uint64

	scratch         []byte
	shapes, clients index
	templates       templates
	lastField       place
	// padded has the entry, if that lacks slack and is small.
	padded [4 << 10]byte
}

// Reset begins a new dictionary. The earlier one stays as it is.
func (e *Encoder) Reset() {
	next := new(Dictionary)
	if last := e.dictionary; last != nil {
		next.shapes, next.clients = last.shapes.successor(), last.clients.successor()
	}
	e.dictionary, e.shapes, e.clients, e.lastField = next, index{}, index{}, place{}
	e.guesses = guesses{}
	e.templates.reset()
}

// WorthPrefetch is how many writes would wait as long for their parts of an encoder's tables as it takes to fetch all.
const WorthPrefetch = 48

// Prefetch fetches the encoder's tables.
func (e *Encoder) Prefetch() {
	prefetch.All(e.guesses[:])
	prefetch.All(e.templates.runs)
	prefetch.All(e.templates.steps)
	prefetch.All(e.clients.slots[:])
	prefetch.All(e.dictionary.clients.ends)
	prefetch.All(e.dictionary.clients.bytes)
}

// Dictionary returns the one that decodes all entries since the last Reset.
func (e *Encoder) Dictionary() *Dictionary { return e.dictionary }

// AppendNames appends what the dictionary has gained since the last call, for Dictionary.Extend.
func (e *Encoder) AppendNames(buf []byte) []byte {
	return e.clients.appendNew(e.shapes.appendNew(buf, &e.dictionary.shapes), &e.dictionary.clients)
}

// Encode appends the coding of an entry, which is a byte for its type and then its data. See Slack.
func (e *Encoder) Encode(buf, entry []byte) []byte {
	e.begin(buf, entry, 0)
	if s := timesSignature(e.entry); !e.guess(s, 0) {
		e.beginShape()
		e.learn(s, 0, e.endShape(e.times()))
	}
	for e.done < len(entry) {
		if s, deadline := writeSignature(e.entry, e.done); !e.guess(s, deadline) {
			e.beginShape()
			e.learn(s, deadline, e.endShape(e.write()))
		}
	}
	buf, e.entry, e.out = e.out, nil, nil
	return buf
}

func (e *Encoder) begin(buf, entry []byte, time uint64) {
	if cap(entry)-len(entry) < Slack {
		room := e.padded[:0]
		if len(entry)+Slack > cap(room) {
			room = make([]byte, 0, len(entry)+Slack)
		}
		entry = append(room, entry...)
	}
	e.entry, e.done, e.out, e.time = entry, 0, buf, time
}

func (e *Encoder) beginShape() {
	e.shape, e.values, e.shapeAt, e.out = e.shape[:0], 0, len(e.out), append(e.out, 0)
}

// endShape takes the offset in the entry at which the shape ends, and returns the shape's number or 0.
func (e *Encoder) endShape(end int) (number int) {
	more := byte(0)
	if end == unknown {
		e.rest()
		end = len(e.entry)
	} else if end < len(e.entry) {
		more = 1
	}
	e.step(end, end, opEnd, more)
	number = e.shapes.number(&e.dictionary.shapes, e.shape)
	if 0 < number && number < 0x80 {
		e.out[e.shapeAt] = byte(number)
		return number
	}
	e.scratch = appendName(e.scratch[:0], number, e.shape)
	e.out = slices.Replace(e.out, e.shapeAt, e.shapeAt+1, e.scratch...)
	return number
}

// step adds an operation that stands for entry[from:to], after the bytes before those as its literal.
// The caller then appends the operation's values.
func (e *Encoder) step(from, to int, op, argument byte) {
	rest, size := e.entry[e.done:], from-e.done
	e.done = to
	if at := len(e.shape); size <= shortSize && len(rest) >= shortSize && cap(e.shape)-at >= shortSize+3 {
		step := (*[shortSize + 3]byte)(e.shape[at : at+shortSize+3])
		moveShort(step[1:], rest)
		step[0], step[size+1], step[size+2] = byte(size), op, argument
		e.shape = e.shape[:at+size+3]
		return
	}
	if size > maxByte {
		e.shape = append(e.shape, 0, opBytes, 0)
		e.out, size = codec.AppendBytes(e.out, rest[:size]), 0
	}
	e.shape = append(append(append(e.shape, byte(size)), rest[:size]...), op, argument)
}

// rest keeps all that is left of the entry out of the shape.
func (e *Encoder) rest() {
	rest := e.entry[e.done:]
	e.step(e.done, len(e.entry), opBytes, 0)
	e.out = codec.AppendBytes(e.out, rest)
}

// value makes a hole of a few bytes. If they are a varint, number is that plus 1, and they may repeat an earlier one.
func (e *Encoder) value(from, to int, number uint64) {
	if number != 0 {
		if earlier := slices.Index(e.repeatable[:e.values], number); earlier >= 0 {
			e.step(from, to, opAgain, byte(earlier))
			return
		}
	}
	e.step(from, to, opValue, byte(to-from))
	if e.out = appendShort(e.out, e.entry[from:], to-from); e.values < maxRepeatable {
		e.repeatable[e.values], e.values = number, e.values+1
	}
}
