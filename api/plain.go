package api

import (
	"encoding/binary"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxPlainSize keeps a plain write under every limit on its events.
const maxPlainSize = MaxEventSize

// Plain reads the commonest requests where they lie, and allocates nothing. A request is plain if
//
//   - it is a read of a record, or a write of adds, appends, moves and times to live, with any follow-ups of the first two,
//   - it names no outbox's claims,
//   - it has its fields in the order of their numbers, as encoders lay them out, and
//   - it would pass Screen and Check.
//
// All else is for DecodeRequest, and so is saying what is wrong with it.
// The byte slices that a Plain gives out are parts of the message, and good for as long as that is.
type Plain struct {
	Tag     uint64
	IsWrite bool
	Key     []byte
	// MaxStaleMillis is a read's.
	MaxStaleMillis uint32
	// These are a write's.
	Client     []byte
	Seq, After uint64
	// These follow the follow-ups, and so are known only once NextFollowUp has passed the last.
	Lineage []byte
	Strict  bool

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
	PlainExpire
)

// PlainOp is one operation of a plain write. Only the fields of its kind are meaningful.
type PlainOp struct {
	Kind  PlainKind
	Field []byte

	Amount, Min, Max int64
	HasMin, HasMax   bool
	Event            []byte
	From, To         []byte
	TTLSeconds       uint32
}

// Begin reads all of message but a write's operations, and reports whether it is plain so far.
func (p *Plain) Begin(message []byte) bool {
	p.rest, p.opsField, p.ops, p.followUps = fields{data: message, end: len(message)}, writeOps, 0, 0
	r := &p.rest
	p.Tag = r.number(requestTag)
	p.IsWrite = r.enter(requestWrite)
	known := p.IsWrite || r.enter(requestRecord)
	if !known || r.end != len(message) || r.end > maxPlainSize {
		return false
	}
	if !p.IsWrite {
		p.Key = r.bytes(keyRequestKey)
		return r.number32(keyRequestMaxStale, &p.MaxStaleMillis) && isName(p.Key, MaxKeySize) && r.at == r.end
	}
	p.Client, p.Seq, p.After, p.Key = r.bytes(writeClient), r.number(writeSeq), r.number(writeAfter), r.bytes(writeKey)
	timely := p.Seq >= MinSeq && p.Seq <= MaxSeq && p.After < p.Seq && (p.After == 0 || p.After >= MinSeq)
	return timely && isName(p.Client, MaxClientSize) && isPlainKey(p.Key) && p.More()
}

// More reports whether there is an operation for Next.
func (p *Plain) More() bool {
	r := &p.rest
	return r.at < r.end && (r.data[r.at]>>3 == writeOps || p.opsField != writeOps)
}

// Next reads an operation, and reports whether the write is still plain.
func (p *Plain) Next(op *PlainOp) bool {
	r := &p.rest
	outer := r.end
	p.ops++
	if p.ops > MaxOps || !r.enter(p.opsField) {
		return false
	}
	end, good := r.end, false
	mayHaveCondition := p.opsField == writeOps
	switch {
	case r.enter(opAdd):
		op.Kind, op.Field, op.Amount = PlainAdd, r.bytes(opField), int64(r.number(addAmount))
		// A bound of 0 differs from none, and only the reader's progress tells them apart.
		before := r.at
		op.Min = int64(r.number(addMin))
		between := r.at
		op.Max = int64(r.number(addMax))
		op.HasMin, op.HasMax = between > before, r.at > between
		bounded, crossed := op.HasMin || op.HasMax, op.HasMin && op.HasMax && op.Min > op.Max
		good = !bounded || mayHaveCondition && !crossed
	case r.enter(opAppend):
		op.Kind, op.Field, op.Event = PlainAppend, r.bytes(opField), r.bytes(appendEvent)
		good = isUTF8(op.Event)
	case r.enter(opMove):
		op.Kind, op.Field, op.From, op.To = PlainMove, r.bytes(opField), r.bytes(moveFrom), r.bytes(moveTo)
		good = mayHaveCondition && isText(op.From, MaxStateSize) && isText(op.To, MaxStateSize)
	case r.enter(opExpire):
		op.Kind, good = PlainExpire, r.number32(expireTTL, &op.TTLSeconds) && mayHaveCondition
	}
	r.end = outer
	return good && r.at == end && (op.Kind == PlainExpire || isName(op.Field, MaxFieldSize))
}

// number32 reports whether the number fits.
func (r *fields) number32(field protowire.Number, into *uint32) bool {
	n := r.number(field)
	*into = uint32(n)
	return n>>32 == 0
}

func isPlainKey(key []byte) bool { return isName(key, MaxKeySize) && !IsClaim(key) }

func isName(text []byte, limit int) bool { return len(text) > 0 && isText(text, limit) }

func isText(text []byte, limit int) bool { return len(text) <= limit && isUTF8(text) }

// isUTF8 is utf8.Valid, but quicker for the short ASCII texts of which a write has half a dozen. Its reads overlap, so that none is of a single byte.
func isUTF8(text []byte) bool {
	var seen uint64
	switch size := len(text); {
	case size >= 8:
		seen = binary.LittleEndian.Uint64(text[size-8:])
		for rest := text; len(rest) > 8; rest = rest[8:] {
			seen |= binary.LittleEndian.Uint64(rest)
		}
	case size >= 4:
		seen = uint64(binary.LittleEndian.Uint32(text) | binary.LittleEndian.Uint32(text[size-4:]))
	case size > 0:
		seen = uint64(text[0] | text[size/2] | text[size-1])
	}
	return seen&0x8080808080808080 == 0 || utf8.Valid(text)
}
