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

// cloneAll is for every crossing between the caller's memory and the library's.
// A write can be sent again long after its caller has stopped waiting.
func cloneAll[T interface{ CloneVT() T }](parts []T) []T {
	own := slices.Clone(parts)
	for i, part := range own {
		own[i] = part.CloneVT()
	}
	return own
}

// FollowUp is a change to another record that a write brings about. See [Client.WriteThen].
type FollowUp = *api.FollowUp

// Then makes a follow-up. Its operations may have no condition, so no Move and no AddWithin.
func Then(key string, ops ...Op) FollowUp { return &api.FollowUp{Key: key, Ops: ops} }

// Part is a change to another record that applies together with its write. See [Client.WriteWith].
type Part = *api.Part

// With makes a part. Its operations may have conditions, but none may be ExpireAfter or KeepForever.
func With(key string, ops ...Op) Part { return &api.Part{Key: key, Ops: ops} }

// Add adds amount to a counter. Its result is the new total.
func Add(field string, amount int64) Op { return api.NewAdd(field, amount) }

// AddWithin is Add, but the write is not applied if the total would be under min or over max.
func AddWithin(field string, amount, min, max int64) Op {
	op := Add(field, amount)
	add := op.GetAdd()
	add.Min, add.Max = &min, &max
	return op
}

// Append adds an event to a history. Its result is the event's position.
func Append(field, event string) Op { return api.NewAppend(field, event) }

// Move changes a state. The write is not applied unless the state is from. A
// state that was never set is "".
func Move(field, from, to string) Op { return api.NewMove(field, from, to) }

// Set changes a state, whatever it was.
func Set(field, to string) Op { return &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: field, To: to}}} }

// Trim drops the events of a history that are below a position. The others keep
// their positions. Its result is the first position that is kept.
func Trim(field string, before uint64) Op {
	return &api.Op{Op: &api.Op_Trim{Trim: &api.Trim{Field: field, Before: before}}}
}

// Delete removes a field. Its result says whether it was there. A record that
// is left with no field reads as never written.
func Delete(field string) Op { return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Field: field}}} }

// ExpireAfter gives the record a time to live, counted from when the write
// applies and rounded up to whole seconds, at least one. After it the record
// reads as never written. Later writes leave the deadline as it is, unless they
// have this operation or KeepForever. Its result is the deadline, in cluster time.
// Over 4,294,967,295 seconds, or 136 years, makes the write invalid.
func ExpireAfter(ttl time.Duration) Op {
	seconds := max(math.Ceil(ttl.Seconds()), 1)
	if seconds > math.MaxUint32 {
		return &api.Op{}
	}
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: uint32(seconds)}}}
}

// KeepForever clears the record's time to live.
func KeepForever() Op {
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{}}}
}
