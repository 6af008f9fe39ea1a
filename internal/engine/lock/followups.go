package lock

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/record"
)

// Deferred is a follow-up that its target has taken and keeps behind a lock. It applies once the record is free.
type Deferred struct {
	// Place rises among those that wait for one record.
	Place  int
	Source uint32
	// Number is the one that it had in its source's queue, which is about the time of its write.
	Number uint64
	// Data is an encoded api.QueuedFollowUp.
	Data []byte
}

// Append appends the head of its private record to buf.
func (d *Deferred) Append(buf []byte) []byte {
	buf = codec.AppendBytes(codec.AppendUints(append(buf, record.OpaqueMark), uint64(d.Place), uint64(d.Source)), d.Data)
	return codec.AppendUint(buf, d.Number)
}

// ReadDeferred reads what Deferred.Append wrote. It returns nil for a blank slot.
func ReadDeferred(head []byte) (*Deferred, error) {
	if len(head) <= 1 {
		return nil, nil
	}
	r := codec.NewReader(head[1:])
	d := &Deferred{Place: int(r.Uint()), Source: uint32(r.Uint()), Data: slices.Clone(r.Bytes())}
	if r.More() {
		d.Number = r.Uint()
	}
	return d, r.Err()
}

// Trail says that a write to a record may have a follow-up for some key still queued in the write's home.
type Trail struct {
	// Pair is followup.PairOf that record and that key.
	Pair uint64
	Way
	// Number is the follow-up's.
	Number uint64
}

// Way names the line in which such a follow-up is.
type Way struct{ Home, Target uint32 }

// Append appends the head of its private record to buf.
func (t *Trail) Append(buf []byte) []byte {
	buf = codec.AppendFixed(codec.AppendFixed(append(buf, record.OpaqueMark), t.Pair), t.Number)
	return codec.AppendUints(buf, uint64(t.Home), uint64(t.Target))
}

// ReadTrail reads what Trail.Append wrote. It returns nil for a blank slot.
func ReadTrail(head []byte) (*Trail, error) {
	if len(head) <= 1 {
		return nil, nil
	}
	r := codec.NewReader(head[1:])
	t := &Trail{Pair: r.Fixed(), Number: r.Fixed(), Way: Way{Home: uint32(r.Uint()), Target: uint32(r.Uint())}}
	return t, r.Err()
}
