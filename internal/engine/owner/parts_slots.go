package owner

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// slots are the places of one kind of private record. Each below count is in use or blank.
type slots struct {
	count int
	blank []int
}

// slotsOf takes what a new owner has found.
func slotsOf[T any](found []*T) slots {
	s := slots{count: len(found)}
	for slot, content := range slices.Backward(found) {
		if content == nil {
			s.blank = append(s.blank, slot)
		}
	}
	return s
}

func readSlots[T any](store state.Reader, shard uint32, count int, keyOf func(int) followup.Key, read func([]byte) (*T, error)) (found []*T, err error) {
	found = make([]*T, count)
	for slot := 0; slot < count && err == nil; slot++ {
		found[slot], err = readPrivate(store, shard, keyOf(slot), read)
	}
	return found, err
}

// takeSlot returns one that the caller must fill in the open entry.
func (p *parts) takeSlot(s *slots) (slot int) {
	if last := len(s.blank) - 1; last >= 0 {
		slot, s.blank = s.blank[last], s.blank[:last]
		return slot
	}
	s.count, p.announced = s.count+1, false
	p.announce()
	return s.count - 1
}

// freeSlot blanks one in the open entry. After a long outage there may be many, which later owners need not read.
func (p *parts) freeSlot(s *slots, slot int, key followup.Key) {
	p.home.owner.logBlank(key)
	if s.blank = append(s.blank, slot); len(s.blank) == s.count && s.count > slotsAtOnce {
		*s, p.announced = slots{}, false
		p.announce()
	}
}

// announce logs the numbers of slots, unless the log has them. That record makes a new owner read the locks and the ends.
func (p *parts) announce() {
	if o := p.home.owner; !p.announced {
		p.announced = true
		counts := lock.Slots{Locks: p.locks.slots.count, Deferred: p.deferred.slots.count, Trails: p.trails.slots.count}
		o.logPrivate(followup.LockSlotsKey(), counts.Append(o.env.privateHead))
	}
}
