// Package operation packs a write's operations into a few bytes.
//
// As messages of the schema, two operations are a dozen objects. Packed, they are
// read in one go, and hashed as they lie. That hash is the write's fingerprint, which is
// stored. So this encoding must never change, which protobuf's does not promise.
package operation

import (
	"math"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// Kind tells what an operation does.
type Kind byte

// The kinds are those of api.Op.
const (
	Add    Kind = '+'
	Append Kind = 'a'
	Move   Kind = 'm'
	Set    Kind = 's'
	Trim   Kind = 't'
	Delete Kind = 'd'
	Expire Kind = 'e'
)

// Op is an unpacked operation. Only the fields of its kind are meaningful.
type Op struct {
	Kind  Kind
	Field []byte

	Amount, Min, Max int64  // Add
	HasMin, HasMax   bool   // Add
	Event            []byte // Append
	From, To         []byte // Move, and To for Set
	Before           uint64 // Trim
	TTLSeconds       uint64 // Expire
}

// Pack appends checked operations to buf.
func Pack(buf []byte, ops ...*api.Op) []byte {
	for _, op := range ops {
		switch op := op.Op.(type) {
		case *api.Op_Add:
			buf = begin(buf, Add, op.Add.Field)
			buf = codec.AppendUint(buf, op.Add.Amount)
			buf = appendBound(buf, op.Add.Min)
			buf = appendBound(buf, op.Add.Max)
		case *api.Op_Append:
			buf = begin(buf, Append, op.Append.Field)
			buf = codec.AppendBytes(buf, op.Append.Event)
		case *api.Op_Move:
			buf = begin(buf, Move, op.Move.Field)
			buf = codec.AppendBytes(buf, op.Move.From)
			buf = codec.AppendBytes(buf, op.Move.To)
		case *api.Op_Set:
			buf = begin(buf, Set, op.Set.Field)
			buf = codec.AppendBytes(buf, op.Set.To)
		case *api.Op_Trim:
			buf = begin(buf, Trim, op.Trim.Field)
			buf = codec.AppendUint(buf, op.Trim.Before)
		case *api.Op_Delete:
			buf = begin(buf, Delete, op.Delete.Field)
		case *api.Op_Expire:
			buf = codec.AppendUint(append(buf, byte(Expire)), op.Expire.GetTtlSeconds())
		}
	}
	return buf
}

// PackPlain is Pack for operations that are still in their request's bytes. It notes their kinds, and reports whether they are all plain.
func PackPlain(buf []byte, p *api.Plain, kinds *Kinds) (_ []byte, plain bool) {
	var op api.PlainOp
	for p.More() {
		if !p.Next(&op) {
			return buf, false
		}
		at := len(buf)
		buf = packPlain(buf, &op)
		kinds.Add(Kind(buf[at]))
	}
	return buf, true
}

// PackAppend is Pack for one append.
func PackAppend(buf, field, event []byte) []byte {
	return codec.AppendBytes(begin(buf, Append, field), event)
}

func packPlain(buf []byte, op *api.PlainOp) []byte {
	switch op.Kind {
	case api.PlainAdd:
		buf = codec.AppendUint(begin(buf, Add, op.Field), op.Amount)
		buf = codec.AppendBool(buf, op.HasMin)
		if op.HasMin {
			buf = codec.AppendUint(buf, op.Min)
		}
		buf = codec.AppendBool(buf, op.HasMax)
		if op.HasMax {
			buf = codec.AppendUint(buf, op.Max)
		}
	case api.PlainAppend:
		buf = codec.AppendBytes(begin(buf, Append, op.Field), op.Event)
	case api.PlainMove:
		buf = codec.AppendBytes(begin(buf, Move, op.Field), op.From)
		buf = codec.AppendBytes(buf, op.To)
	case api.PlainExpire:
		buf = codec.AppendUint(append(buf, byte(Expire)), op.TTLSeconds)
	}
	return buf
}

func begin[T string | []byte](buf []byte, kind Kind, field T) []byte {
	return codec.AppendBytes(append(buf, byte(kind)), field)
}

func appendBound(buf []byte, bound *int64) []byte {
	buf = codec.AppendBool(buf, bound != nil)
	if bound != nil {
		buf = codec.AppendUint(buf, *bound)
	}
	return buf
}

// Read unpacks the next operation into op, whose bytes then share the reader's.
func (op *Op) Read(r *codec.Reader) {
	op.Kind = Kind(r.Uint())
	if op.Kind == Expire {
		op.TTLSeconds = r.Uint()
		return
	}
	op.Field = r.Bytes()
	switch op.Kind {
	case Add:
		op.Amount = int64(r.Uint())
		op.Min, op.HasMin = readBound(r, math.MinInt64)
		op.Max, op.HasMax = readBound(r, math.MaxInt64)
	case Append:
		op.Event = r.Bytes()
	case Move:
		op.From, op.To = r.Bytes(), r.Bytes()
	case Set:
		op.To = r.Bytes()
	case Trim:
		op.Before = r.Uint()
	}
}

func readBound(r *codec.Reader, none int64) (bound int64, given bool) {
	if r.Bool() {
		return int64(r.Uint()), true
	}
	return none, false
}
