package owner

import (
	"container/heap"
	"sort"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// slots are the places of one kind of private record. Each below count is in use or blank.
type slots struct {
	count int
	blank lowestFirst
	// trimAt is the earliest time for looking for blank ones at the end again.
	trimAt time.Duration
}

// lowestFirst is a heap, so that the high slots empty after a burst.
type lowestFirst struct{ sort.IntSlice }

func (h *lowestFirst) Push(slot any) { h.IntSlice = append(h.IntSlice, slot.(int)) }

func (h *lowestFirst) Pop() (slot any) {
	slot, h.IntSlice = h.IntSlice[h.Len()-1], h.IntSlice[:h.Len()-1]
	return slot
}

// slotsOf takes what a new owner has found.
func slotsOf[T any](found []*T) slots {
	s := slots{count: len(found)}
	for slot, content := range found {
		if content == nil {
			heap.Push(&s.blank, slot)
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
	if s.blank.Len() > 0 {
		return heap.Pop(&s.blank).(int)
	}
	s.count, p.announced = s.count+1, false
	p.announce()
	return s.count - 1
}

// freeSlot blanks one in the open entry. After a long outage there may be many, which later owners need not read.
func (p *parts) freeSlot(s *slots, slot int, key followup.Key) {
	p.home.owner.logBlank(key)
	if heap.Push(&s.blank, slot); s.trim(p.home.owner.env.Now.Mono) {
		p.announced = false
		p.announce()
	}
}

// trim drops the blank slots at the end, if there are many and most are blank.
func (s *slots) trim(now time.Duration) (trimmed bool) {
	if s.count <= slotsAtOnce || s.blank.Len() < s.count && (2*s.blank.Len() < s.count || now < s.trimAt) {
		return false
	}
	s.trimAt = now + timeout.Tick
	for s.blank.Sort(); s.blank.Len() > 0 && s.blank.IntSlice[s.blank.Len()-1] == s.count-1; s.blank.Pop() {
		s.count, trimmed = s.count-1, true
	}
	return trimmed
}

// announce logs the numbers of slots, unless the log has them. That record makes a new owner read the locks and the ends.
func (p *parts) announce() {
	if o := p.home.owner; !p.announced {
		p.announced = true
		counts := lock.Slots{Locks: p.locks.slots.count, Deferred: p.deferred.slots.count, Trails: p.trails.slots.count}
		o.logPrivate(followup.LockSlotsKey(), counts.Append(o.env.privateHead))
	}
}
