package once

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/codec"
)

// A command is a write's key and operations, in the encoding that its
// fingerprint is a hash of. A cancel's is empty.

// CommandKey returns the key that a command writes to, and its operations.
func CommandKey(command []byte) (key, ops []byte) {
	if len(command) == 0 {
		return nil, nil
	}
	r := codec.NewReader(command)
	key = r.Bytes()
	return key, command[len(command)-r.Len():]
}

// CommandFingerprint returns the fingerprint of the request that a command was made from.
func CommandFingerprint(command []byte) uint64 {
	if len(command) == 0 {
		return anyFingerprint
	}
	return max(xxhash.Sum64(command), anyFingerprint+1)
}

// OpDecoder reads operations without allocating. It is for one goroutine.
type OpDecoder struct {
	space [api.MaxOps]opSpace
	ops   [api.MaxOps]*api.Op
}

type opSpace struct {
	op       api.Op
	min, max int64
	add      api.Add
	append   api.Append
	move     api.Move
	expire   api.Expire
	asAdd    api.Op_Add
	asAppend api.Op_Append
	asMove   api.Op_Move
	asExpire api.Op_Expire
}

// Decode returns operations that share data's bytes, and are valid until its next use.
func (d *OpDecoder) Decode(data []byte) ([]*api.Op, error) {
	r := codec.NewReader(data)
	ops := d.ops[:0]
	for r.More() && len(ops) < api.MaxOps {
		s := &d.space[len(ops)]
		switch r.Uint() {
		case '+':
			s.add.Field, s.add.Amount = text(&r), int64(r.Uint())
			s.add.Min, s.add.Max = readBound(&r, &s.min), readBound(&r, &s.max)
			s.asAdd.Add, s.op.Op = &s.add, &s.asAdd
		case 'a':
			s.append.Field, s.append.Event = text(&r), text(&r)
			s.asAppend.Append, s.op.Op = &s.append, &s.asAppend
		case 'm':
			s.move.Field, s.move.From, s.move.To = text(&r), text(&r), text(&r)
			s.asMove.Move, s.op.Op = &s.move, &s.asMove
		case 'e':
			s.expire.TtlSeconds = uint32(r.Uint())
			s.asExpire.Expire, s.op.Op = &s.expire, &s.asExpire
		default:
			r.Fail()
		}
		ops = append(ops, &s.op)
	}
	return ops, r.Err()
}

func text(r *codec.Reader) string { return Text(r.Bytes()) }

// Text views bytes that never change as a string.
func Text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func readBound(r *codec.Reader, bound *int64) *int64 {
	if !r.Bool() {
		return nil
	}
	*bound = int64(r.Uint())
	return bound
}
