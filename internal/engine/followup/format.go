package followup

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A private record's key is entry.PrivateMark, its kind and an index. Its head
// starts with record.OpaqueMark. None is ever erased, as an erasure makes
// the store rewrite its tables. One that is not in use is Blank.
const (
	kindState   = 's'
	kindSlot    = 'q'
	kindMark    = 'm'
	kindReceipt = 'a'
	kindRefused = 'r'
	kindEnd     = 'e'
	// These are for package lock.
	kindLock, kindLockSlots = 'l', 'L'
	kindDeferred, kindTrail = 'd', 'w'

	// refusedPlaces is the size of the ring that holds the refused, and so at least
	// limit.RefusedFollowUps. It is part of the format.
	refusedPlaces = 1 << 10
	// MaxSpilled is how many places there are beyond the ring. No disk holds so many.
	MaxSpilled = 1<<32 - refusedPlaces
	// endPlaces bounds the ends of feeds that a shard keeps. It is part of the format too.
	endPlaces = 4093
)

// Blank is the head of a slot, or of a place in the list of refused follow-ups, that holds nothing.
var Blank = []byte{record.OpaqueMark}

// Key is the key of a private record.
type Key [6]byte

func keyOf(kind byte, index uint32) Key {
	key := Key{entry.PrivateMark, kind}
	binary.BigEndian.PutUint32(key[2:], index)
	return key
}

func (k Key) String() string { return string(k[:]) }

// Index is the slot, shard or place that the key was made from.
func (k Key) Index() uint32 { return binary.BigEndian.Uint32(k[2:]) }

// StateKey is where a shard's State is.
func StateKey() Key { return keyOf(kindState, 0) }

// SlotKey is where a queued follow-up is.
func SlotKey(slot uint32) Key { return keyOf(kindSlot, slot) }

// MarkKey is where a target keeps its mark for a source.
func MarkKey(source uint32) Key { return keyOf(kindMark, source) }

// ReceiptKey is where a source keeps its receipt from a target.
func ReceiptKey(target uint32) Key { return keyOf(kindReceipt, target) }

// RefusedKey is where the refused follow-up at a position is, until it is cleared. Spill is the State's.
func RefusedKey(position, spill uint64) Key {
	if spill != 0 && position >= spill {
		return keyOf(kindRefused, uint32(refusedPlaces+position-spill))
	}
	return keyOf(kindRefused, uint32(position%refusedPlaces))
}

// EndKey is where the last position of a feed is, once that incarnation is gone.
func EndKey(incarnation uint64) Key { return keyOf(kindEnd, uint32(incarnation%endPlaces)) }

// State tells a new owner where the rest is.
type State struct {
	// Last is the highest number ever given, unless a slot has a higher one.
	Last uint64
	// Slots is above every slot in use.
	Slots uint32
	// The list of refused follow-ups has the positions above Cleared, up to Refused.
	Cleared, Refused uint64
	// Spill is the first position that found the ring full, or 0. It and all later ones have places beyond
	// the ring, until the list is empty again.
	Spill uint64
	// Orphaned is the highest number of a follow-up that was done, and whose write a recovery has lost.
	Orphaned uint64
	// OrphanedIn has the targets that have done any such. Format 5 did not note them.
	OrphanedIn []uint32
	// OrphansBelow is what the shard's times had as Lost when all targets last agreed with it. Until the next recovery, no more can turn up.
	OrphansBelow uint64
}

// Append appends the state's head to buf.
func (s State) Append(buf []byte) []byte {
	buf = codec.AppendFixed(append(buf, record.OpaqueMark), s.Last)
	buf = codec.AppendUint(codec.AppendUint(codec.AppendUint(buf, s.Slots), s.Cleared), s.Refused)
	recovered := s.Orphaned != 0 || s.OrphansBelow != 0
	if s.Spill != 0 || recovered {
		buf = codec.AppendUint(buf, s.Spill)
	}
	if recovered {
		buf = codec.AppendUint(codec.AppendUint(buf, s.Orphaned), s.OrphansBelow)
	}
	for _, target := range s.OrphanedIn {
		buf = codec.AppendUint(buf, target)
	}
	return buf
}

// ReadState reads what Append wrote, or a head that was never written.
func ReadState(head []byte) (State, error) {
	if len(head) == 0 {
		return State{}, nil
	}
	r := codec.NewReader(head[1:])
	s := State{Last: r.Fixed(), Slots: uint32(r.Uint()), Cleared: r.Uint(), Refused: r.Uint()}
	if r.More() {
		s.Spill = r.Uint()
	}
	if r.More() {
		s.Orphaned = r.Uint()
	}
	if r.More() { // Format 5 ends here.
		s.OrphansBelow = r.Uint()
	}
	for r.More() {
		s.OrphanedIn = append(s.OrphanedIn, uint32(r.Uint()))
	}
	return s, r.Err()
}

// Slot is what a slot holds. A blank one has no Number.
type Slot struct {
	Number, Term uint64
	Target       uint32
	// Data is an encoded api.QueuedFollowUp.
	Data []byte
	// Pair is as in Item.
	Pair uint64
}

// Append appends the slot's head to buf.
func (s Slot) Append(buf []byte) []byte {
	buf = codec.AppendFixed(append(buf, record.OpaqueMark), s.Number)
	buf = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buf, s.Term), s.Target), s.Data)
	if s.Pair != 0 {
		buf = codec.AppendFixed(buf, s.Pair)
	}
	return buf
}

// ReadSlot reads what Append wrote, or Blank. The result shares head's bytes.
func ReadSlot(head []byte) (Slot, error) {
	if len(head) <= len(Blank) {
		return Slot{}, nil
	}
	r := codec.NewReader(head[1:])
	s := Slot{Number: r.Fixed(), Term: r.Uint(), Target: uint32(r.Uint()), Data: r.Bytes()}
	if r.More() {
		s.Pair = r.Fixed()
	}
	return s, r.Err()
}

// Append appends the mark's head to buf.
func (m Mark) Append(buf []byte) []byte {
	buf = codec.AppendUint(codec.AppendFixed(append(buf, record.OpaqueMark), m.Number), m.Term)
	return codec.AppendUint(codec.AppendUint(buf, m.Count), m.Digest)
}

// ReadMark reads what Append wrote, or a head that was never written.
func ReadMark(head []byte) (Mark, error) {
	receipt, err := ReadReceipt(head)
	return receipt.Mark, err
}

// Append appends the receipt's head to buf.
func (r Receipt) Append(buf []byte) []byte { return codec.AppendFixed(r.Mark.Append(buf), r.Through) }

// ReadReceipt reads what Append wrote, or a head that was never written.
func ReadReceipt(head []byte) (receipt Receipt, _ error) {
	if len(head) == 0 {
		return receipt, nil
	}
	r := codec.NewReader(head[1:])
	receipt.Mark = Mark{Number: r.Fixed(), Term: r.Uint(), Count: uint32(r.Uint()), Digest: uint32(r.Uint())}
	if r.More() {
		receipt.Through = r.Fixed()
	}
	return receipt, r.Err()
}

// AppendRefused appends the head of a refused follow-up to buf.
func AppendRefused(buf []byte, refused *api.RefusedFollowUp) []byte {
	return api.AppendMessage(append(buf, record.OpaqueMark), refused)
}

// ReadRefused reads what AppendRefused wrote. Blank has no position.
func ReadRefused(head []byte) (*api.RefusedFollowUp, error) {
	refused := &api.RefusedFollowUp{}
	if len(head) == 0 {
		return refused, nil
	}
	return refused, refused.UnmarshalVT(head[1:])
}
