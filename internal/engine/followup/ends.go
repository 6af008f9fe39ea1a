package followup

import (
	"math/bits"

	"github.com/parcelwise/waybill/api"
)

// Each pair of shards has a second line, for the commits and releases that end locks (see package lock). To the
// queue, the slots, the marks and the receipts, it is a line to another shard: one whose number has Ends added.

// Ends turns a shard's number into that of its second line. It is part of the format.
const Ends = 1 << 31

// ShardOf returns the shard at the other end of a line.
func ShardOf(line uint32) uint32 { return line &^ Ends }

// Address gives a delivery the target and the kind of a line.
func Address(d *api.Delivery, line uint32) *api.Delivery {
	d.Target, d.Ends = ShardOf(line), line&Ends != 0
	return d
}

// LineTo returns a delivery's line as its source numbers it.
func LineTo(d *api.Delivery) uint32 { return lineOf(d.Target, d.Ends) }

// LineFrom returns a delivery's line as its target numbers it.
func LineFrom(d *api.Delivery) uint32 { return lineOf(d.Source, d.Ends) }

func lineOf(shard uint32, ends bool) uint32 {
	if ends {
		return shard | Ends
	}
	return shard
}

// End returns the id and the lock of the end in a slot, or nil if the slot holds none. A release has no id.
func (s Slot) End() (*api.QueuedFollowUp, error) {
	if s.Target&Ends == 0 {
		return nil, nil
	}
	end := new(api.QueuedFollowUp)
	err := end.UnmarshalVT(s.Data)
	end.FollowUp = nil
	return end, err
}

// Holds reports whether the item that was queued in a line under a number is still there.
func (q *Queue) Holds(line uint32, number uint64) bool {
	l := q.lines[line]
	return l != nil && len(l.items) > 0 && l.items[0].Number <= number
}

// LockKey is where the lock in a slot is.
func LockKey(slot int) Key { return keyOf(kindLock, uint32(slot)) }

// LockSlotsKey is where the number of a shard's slots for locks is. A shard has this record once it has had a lock or queued an end.
func LockSlotsKey() Key { return keyOf(kindLockSlots, 0) }

// DeferredKey is where a follow-up is that waits behind a lock.
func DeferredKey(slot int) Key { return keyOf(kindDeferred, uint32(slot)) }

// TrailKey is where a lock.Trail is.
func TrailKey(slot int) Key { return keyOf(kindTrail, uint32(slot)) }

// PairOf stands for the way from one record to another, given the hashes of their keys. It is never 0, and is part of the format.
func PairOf(from, to uint64) uint64 { return (bits.RotateLeft64(from, 29)*0x9e3779b97f4a7c15 ^ to) | 1 }

// LastOf returns the number of the last item in a line that has a pair, or 0.
func (q *Queue) LastOf(line uint32, pair uint64) uint64 {
	if l := q.lines[line]; l != nil {
		for i := len(l.items) - 1; i >= 0; i-- {
			if l.items[i].Pair == pair {
				return l.items[i].Number
			}
		}
	}
	return 0
}
