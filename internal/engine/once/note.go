package once

import (
	"crypto/sha256"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A Note names something that may happen in a shard, and that leaves no other trace to ask for.
//
// It is logged as a completion record, of a client that nobody can be, with about the time for its seq.
// So it commits with its cause, moves with the shard, is kept as long as outcomes are, and then goes by itself.
type Note [16]byte

// EndOf is noted when a history is deleted, or erased with its record.
func EndOf(key []byte, field string) Note {
	return noteOf(append(codec.AppendBytes(append(make([]byte, 0, 128), 'e'), key), field...))
}

// FollowUpOf is noted when a follow-up shows its write's id in another shard than the write's.
func FollowUpOf(client []byte, seq uint64) Note {
	return noteOf(append(codec.AppendFixed(append(make([]byte, 0, 128), 'f'), seq), client...))
}

// FollowUpsOf is noted for each follow-up from another shard. Its record holds the seq of the write.
func FollowUpsOf(client []byte, source uint32) Note {
	return noteOf(append(codec.AppendFixed(append(make([]byte, 0, 128), 's'), uint64(source)), client...))
}

func noteOf(what []byte) (n Note) {
	sum := sha256.Sum256(what)
	n[0] = entry.PrivateMark
	copy(n[1:], sum[:])
	return n
}

// Noted is the completion record of a note of which only the presence counts.
var Noted = entry.Completion{Answer: []byte{0}}

// Has reports whether the notes since a time will be kept for as long from now as outcomes are promised.
func (p Policy) Has(time, now uint64) bool { return now <= time+p.Grace() }
