package compact

import (
	"bytes"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A Recoder moves heads from one dictionary to another without decoding them. Only the number of a head's shape and
// the distance of its deadline change. It takes only whole heads whose shapes have numbers, and values of fixed sizes.
type Recoder struct {
	from *Dictionary
	// shapes are by their numbers.
	shapes []headShape
}

type headShape struct {
	// known is set once the shape has been looked at, and usual if a Recoder takes its heads.
	known, usual, hasDeadline bool
	// size is that of the decoded head, and values that of the values behind the deadline.
	size, values int
	bytes        []byte
	// number is the shape's in the dictionary to, or 0.
	number int
	to     *Dictionary
}

// A CodedHead is neither empty nor a patch.
type CodedHead struct {
	shape  *headShape
	values []byte
	// Deadline is 0 if the head has none.
	Deadline uint64
}

// Size returns that of the decoded head.
func (h *CodedHead) Size() int { return h.shape.size }

// Read takes from r what EncodeHead has coded with a dictionary and a time. It returns false if the head must be decoded instead.
func (c *Recoder) Read(h *CodedHead, from *Dictionary, r *codec.Reader, time uint64) bool {
	if c.from != from {
		c.from, c.shapes = from, make([]headShape, 1+len(from.shapes.ends))
	}
	number := r.Uint()
	if number == 0 || number >= uint64(len(c.shapes)) {
		return false
	}
	s := &c.shapes[number]
	if !s.known {
		s.known, s.bytes = true, from.shapes.name(int(number))
		s.usual = s.measure()
	}
	if h.shape, h.Deadline = s, 0; s.hasDeadline {
		h.Deadline = time + ReadDistance(r)
	}
	h.values = r.Take(s.values)
	return s.usual && r.Err() == nil
}

// measure reports whether the shape is usual.
func (s *headShape) measure() bool {
	steps, hasDeadline := bytes.CutPrefix(s.bytes, []byte{0, opDeadline, 0, 1, deadlineKind, opDeadlineFixed, 0})
	if hasDeadline {
		s.hasDeadline, s.size = true, 1+fixedSize
	}
	// Any other first byte is a mark, such as that of a patch.
	if len(steps) < 2 || steps[0] == 0 || steps[1] < counterKind || steps[1] > historyKind {
		return false
	}
	var repeatable []int
	for len(steps) > 0 && len(steps) >= int(steps[0])+3 {
		literal := int(steps[0])
		op, argument := steps[literal+1], int(steps[literal+2])
		s.size, steps = s.size+literal, steps[literal+3:]
		switch {
		case op == opValue:
			s.size, s.values, repeatable = s.size+argument, s.values+argument, append(repeatable, argument)
		case op == opAgain && argument < min(len(repeatable), maxRepeatable):
			s.size += repeatable[argument]
		default:
			return op == opEnd && argument == 0
		}
	}
	return false
}

// RecodeHead is EncodeHead for a head that a Recoder has read.
func (e *Encoder) RecodeHead(buf []byte, h *CodedHead, time uint64) []byte {
	s := h.shape
	if s.to != e.dictionary || s.number == 0 {
		s.to, s.number = e.dictionary, e.shapes.number(&e.dictionary.shapes, s.bytes)
	}
	if buf = appendName(buf, s.number, s.bytes); s.hasDeadline {
		buf = AppendDistance(buf, time, h.Deadline)
	}
	return append(buf, h.values...)
}
