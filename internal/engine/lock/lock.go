package lock

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/record"
)

// Name tells one lock from all others that the writes of one home have ever had.
type Name struct {
	// Term and Attempt name the attempt. No owner gives a number that is below cluster time, so a restored
	// cluster, whose terms may repeat those of its backup, still gives new names.
	Term, Attempt uint64
	// KeyHash stands for the record, so that a lock holds no client's text.
	KeyHash uint64
}

// NameOf undoes Name.Message.
func NameOf(m *api.Lock) Name {
	return Name{Term: m.GetTerm(), Attempt: m.GetAttempt(), KeyHash: m.GetKeyHash()}
}

// Message returns the name as nodes send it.
func (n Name) Message() *api.Lock {
	return &api.Lock{Term: n.Term, Attempt: n.Attempt, KeyHash: n.KeyHash}
}

// Write stands for a write's id, and gives it its age. All attempts at a write have the same.
type Write struct {
	Seq, ClientHash uint64
	Home            uint32
}

// Compare puts the older write first.
func (w Write) Compare(other Write) int {
	return cmp.Or(cmp.Compare(w.Seq, other.Seq), cmp.Compare(w.ClientHash, other.ClientHash), cmp.Compare(w.Home, other.Home))
}

// Lock is a hold on one record, or a prepare's wish for one.
type Lock struct {
	Name
	Write
}

// Wanted returns the lock that a prepare from a home asks for.
func Wanted(prepare *api.QueuedFollowUp, home uint32) Lock {
	return Lock{NameOf(prepare.Lock), Write{Seq: prepare.Seq, ClientHash: api.HashOf(prepare.Client), Home: home}}
}

// Replaces reports whether l belongs to a later attempt at the same write as other does.
func (l Lock) Replaces(other Lock) bool {
	return l.Write == other.Write && cmp.Or(cmp.Compare(l.Term, other.Term), cmp.Compare(l.Attempt, other.Attempt)) > 0
}

// Append appends the head of the lock's private record to buf.
func (l Lock) Append(buf []byte) []byte {
	buf = codec.AppendUints(append(buf, record.OpaqueMark), uint64(l.Home), l.Term)
	for _, number := range [...]uint64{l.Attempt, l.KeyHash, l.Seq, l.ClientHash} {
		buf = codec.AppendFixed(buf, number)
	}
	return buf
}

// Read reads what Lock.Append wrote. It returns nil for a blank slot.
func Read(head []byte) (*Lock, error) {
	if len(head) <= 1 {
		return nil, nil
	}
	r, l := codec.NewReader(head[1:]), new(Lock)
	l.Home, l.Term = uint32(r.Uint()), r.Uint()
	l.Attempt, l.KeyHash, l.Seq, l.ClientHash = r.Fixed(), r.Fixed(), r.Fixed(), r.Fixed()
	return l, r.Err()
}

// Slots says how many slots of each kind a shard has. The last two need format 10.
type Slots struct{ Locks, Deferred, Trails int }

// Append appends the head of the private record that has these numbers.
func (s Slots) Append(buf []byte) []byte {
	buf = codec.AppendUint(append(buf, record.OpaqueMark), s.Locks)
	if s.Deferred+s.Trails > 0 {
		buf = codec.AppendUint(codec.AppendUint(buf, s.Deferred), s.Trails)
	}
	return buf
}

// ReadSlots reads what Slots.Append wrote.
func ReadSlots(head []byte) (s Slots, _ error) {
	r := codec.NewReader(head[min(1, len(head)):])
	if s.Locks = int(r.Uint()); r.More() {
		s.Deferred, s.Trails = int(r.Uint()), int(r.Uint())
	}
	return s, r.Err()
}
