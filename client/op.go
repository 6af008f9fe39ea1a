package client

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// Op is one operation of a write. The library works on its own copy, so the
// caller may share, change or reuse one as soon as the call returns.
type Op = *api.Op

// cloneOps is for every crossing between the caller's memory and the library's.
// A write can be sent again long after its caller has stopped waiting.
func cloneOps(ops []Op) []Op {
	own := slices.Clone(ops)
	for i, op := range own {
		own[i] = op.CloneVT()
	}
	return own
}

// Add adds amount to a counter. Its result is the new total.
func Add(field string, amount int64) Op {
	// One allocation holds the three layers of the message, here and below.
	o := &struct {
		op   api.Op
		kind api.Op_Add
		body api.Add
	}{body: api.Add{Field: field, Amount: amount}}
	o.op.Op, o.kind.Add = &o.kind, &o.body
	return &o.op
}

// AddWithin is Add, but the write is not applied if the total would be under min or over max.
func AddWithin(field string, amount, min, max int64) Op {
	op := Add(field, amount)
	add := op.GetAdd()
	add.Min, add.Max = &min, &max
	return op
}

// Append adds an event to a history. Its result is the event's position.
func Append(field, event string) Op {
	o := &struct {
		op   api.Op
		kind api.Op_Append
		body api.Append
	}{body: api.Append{Field: field, Event: event}}
	o.op.Op, o.kind.Append = &o.kind, &o.body
	return &o.op
}

// Move changes a state. The write is not applied unless the state is from. A
// state that was never set is "".
func Move(field, from, to string) Op {
	o := &struct {
		op   api.Op
		kind api.Op_Move
		body api.Move
	}{body: api.Move{Field: field, From: from, To: to}}
	o.op.Op, o.kind.Move = &o.kind, &o.body
	return &o.op
}

// ExpireAfter gives the record a time to live, counted from when the write
// applies and rounded up to whole seconds, at least one. After it the record
// reads as never written. Later writes leave the deadline as it is, unless they
// have this operation or KeepForever. Its result is the deadline, in cluster time.
func ExpireAfter(ttl time.Duration) Op {
	seconds := min(max(math.Ceil(ttl.Seconds()), 1), math.MaxUint32)
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: uint32(seconds)}}}
}

// KeepForever clears the record's time to live.
func KeepForever() Op {
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{}}}
}
