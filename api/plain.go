package api

import (
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxPlainSize keeps a plain write under every limit on its events.
const maxPlainSize = MaxEventSize

// Plain reads the commonest requests where they lie, and allocates nothing. A request is plain if
//
//   - it is a read of a record, or a write of adds, appends and moves, with any follow-ups of those,
//   - it has its fields in the order of their numbers, as encoders lay them out, and
//   - it would pass Screen and Check.
//
// All else is for DecodeRequest, and so is saying what is wrong with it.
type Plain struct {
	Tag     uint64
	IsWrite bool
	Key     []byte
	// These are a write's.
	Client     []byte
	Seq, After uint64

	rest fields
	// opsField is the number of the operations in the message that is being read.
	opsField       protowire.Number
	ops, followUps int
}

// PlainKind tells what a PlainOp does. Its values are the fields' numbers in an Op.
type PlainKind uint8

// The kinds of plain operations.
const (
	PlainAdd PlainKind = iota + 1
	PlainAppend
	PlainMove
)

// PlainOp is one operation of a plain write. Only the fields of its kind are meaningful.
type PlainOp struct {
	Kind  PlainKind
	Field []byte

	Amount, Min, Max int64
	HasMin, HasMax   bool
	Event            []byte
	From, To         []byte
}

// Begin reads all of message but a write's operations, and reports whether it is plain so far.
func (p *Plain) Begin(message []byte) bool {
	p.rest, p.opsField, p.ops, p.followUps = fields{data: message, end: len(message)}, writeOpsField, 0, 0
	r := &p.rest
	p.Tag = r.number(1)
	if p.IsWrite = r.enter(2); !p.IsWrite && !r.enter(5) || r.end != len(message) || r.end > maxPlainSize {
		return false
	}
	if !p.IsWrite {
		p.Key = r.bytes(1)
		return isName(p.Key, MaxKeySize) && r.at == r.end
	}
	p.Client, p.Seq, p.After, p.Key = r.bytes(1), r.number(2), r.number(3), r.bytes(4)
	timely := p.Seq >= minSeq && p.Seq <= maxSeq && p.After < p.Seq && (p.After == 0 || p.After >= minSeq)
	return timely && isName(p.Client, MaxClientSize) && isName(p.Key, MaxKeySize) && p.More()
}

// More reports whether there is an operation for Next.
func (p *Plain) More() bool {
	r := &p.rest
	return r.at < r.end && (r.data[r.at]>>3 != thenField || p.opsField != writeOpsField)
}

// Next reads an operation, and reports whether the write is still plain.
func (p *Plain) Next(op *PlainOp) bool {
	r := &p.rest
	outer := r.end
	if p.ops++; p.ops > MaxOps || !r.enter(p.opsField) {
		return false
	}
	end, good := r.end, false
	switch {
	case r.enter(1):
		op.Kind, op.Field, op.Amount = PlainAdd, r.bytes(1), int64(r.number(2))
		before := r.at
		op.Min = int64(r.number(3))
		between := r.at
		op.Max = int64(r.number(4))
		op.HasMin, op.HasMax = between > before, r.at > between
		good = !op.HasMin && !op.HasMax || p.opsField == writeOpsField && (!op.HasMin || !op.HasMax || op.Min <= op.Max)
	case r.enter(2):
		op.Kind, op.Field, op.Event = PlainAppend, r.bytes(1), r.bytes(2)
		good = utf8.Valid(op.Event)
	case r.enter(3):
		op.Kind, op.Field, op.From, op.To = PlainMove, r.bytes(1), r.bytes(2), r.bytes(3)
		good = p.opsField == writeOpsField && isText(op.From, MaxStateSize) && isText(op.To, MaxStateSize)
	}
	r.end = outer
	return good && r.at == end && isName(op.Field, MaxFieldSize)
}

func isName(text []byte, limit int) bool { return len(text) > 0 && isText(text, limit) }

func isText(text []byte, limit int) bool { return len(text) <= limit && utf8.Valid(text) }
