package compact

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// The store's tables keep the parts of a write in different places, so each part can be coded by itself too.

// EncodeHead appends the coding of a record's head, for DecodePart. It is shortest if the head's deadline is near a time.
func (e *Encoder) EncodeHead(buf, head []byte, time uint64) []byte {
	deadline := deadlineOf(head)
	return e.encodePart(buf, head, ofHead, time, deadline, func() { e.head(head, 0, deadline) })
}

// EncodeAnswer is EncodeHead for the answer to a write, whose deadline lies whole days after about that time.
func (e *Encoder) EncodeAnswer(buf, answer []byte, time uint64) []byte {
	deadline := deadlineIn(answer)
	return e.encodePart(buf, answer, ofAnswer, time, deadline, func() { e.results(answer, outcomeSize, deadline) })
}

// deadlineIn returns the first deadline among an answer's results, or 0.
func deadlineIn(answer []byte) uint64 {
	for at := outcomeSize; at+2 < len(answer) && answer[at] == resultTag; at += 2 + int(answer[at+1]) {
		if answer[at+2] == deadlineTag {
			deadline, _ := varint(answer, at+3)
			return deadline
		}
	}
	return 0
}

func (e *Encoder) encodePart(buf, part []byte, kind signature, time, deadline uint64, makeHoles func()) []byte {
	e.begin(buf, part, time)
	// Signatures may collide, and the shape of a write may leave bytes for another.
	if s := partSignature(kind, part); !e.guess(s, deadline) || e.done != len(part) {
		e.done, e.out, e.time = 0, buf, time
		e.beginShape()
		e.noteDeadline(deadline)
		makeHoles()
		e.learn(s, deadline, e.endShape(len(part)))
	}
	buf, e.entry, e.out = e.out, nil, nil
	return buf
}

// partSignature takes in a part's length and its first literal bytes. A head has those after its deadline.
func partSignature(kind signature, part []byte) signature {
	s := kind.with(len(part))
	if kind == ofHead && deadlineOf(part) != 0 {
		part = part[1+fixedSize:]
	}
	if len(part) >= 4 {
		s = s.with(int(binary.LittleEndian.Uint32(part)))
	}
	return s
}

// Names numbers the names of clients and fields. An Encoder does that, and so does a Subset.
type Names interface {
	// AppendClient appends what Dictionary.Client takes.
	AppendClient(buf, client []byte) []byte
	// AppendField appends what Dictionary.Field takes.
	AppendField(buf, field []byte) []byte
}

// AppendClient implements Names.
func (e *Encoder) AppendClient(buf, client []byte) []byte {
	return appendName(buf, e.clients.number(&e.dictionary.clients, client), client)
}

// AppendField implements Names.
func (e *Encoder) AppendField(buf, field []byte) []byte {
	names, last := &e.dictionary.shapes, &e.lastField
	if last.number == 0 || string(field) != string(names.bytes[last.from:last.to]) {
		*last = names.place(e.shapes.number(names, field))
	}
	return appendName(buf, int(last.number), field)
}

// Client takes a client's name from r. The result lies in the dictionary or in r.
func (d *Dictionary) Client(r *codec.Reader) []byte { return d.clients.read(r) }

// Field is Client for the name of a field.
func (d *Dictionary) Field(r *codec.Reader) []byte { return d.shapes.read(r) }

// AppendDistance appends how far a number lies from another, in either direction.
func AppendDistance(buf []byte, from, to uint64) []byte {
	return appendSigned(buf, int64(to-from))
}
