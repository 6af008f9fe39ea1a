package followup

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/internal/base/limit"
)

// overhead is what a follow-up counts for besides its bytes, so that bounds on bytes bound counts too.
const overhead = 192

// Item is a queued follow-up.
type Item struct {
	Number uint64
	Slot   uint32
	Size   uint32
	// Data is an encoded api.QueuedFollowUp, or nil if only the slot has it.
	Data []byte
}

func (i *Item) weight() int { return int(i.Size) + overhead }

// line is what waits for one target, in order.
type line struct {
	target uint32
	items  []Item
	weight int
	// busy is set while the line is ready, resting, or has a delivery on its way.
	busy bool
	// failing is set from a delivery that came to nothing until one that did not.
	failing bool
}

// Memory counts the bytes of follow-ups that some queues hold.
type Memory int

// Queue is one owner's picture of its shard's slots, pending entries included.
// It says what to log and what to send, and does neither.
type Queue struct {
	limits *limit.Table
	memory *Memory

	lines         map[uint32]*line
	count, weight int
	// last is the highest number given, and committed the highest that may be sent.
	last, committed uint64
	uncommitted     []uncommitted
	// The ready lines have something to send. The resting ones wait for Retry.
	ready, resting []*line

	// Each slot below slots is in a line, spent or blank. A spent one still holds an
	// acknowledged follow-up. Most are soon used again, and that removes it for free.
	slots uint32
	spent []uint32
	// blank is in falling order.
	blank []uint32
}

type uncommitted struct {
	number uint64
	line   *line
}

// Found is a slot as a new owner finds it. It has no Data, and a blank one no Number.
type Found struct {
	Item
	Target uint32
}

// NewQueue returns the queue of a shard with this state and all the slots that it counts.
func NewQueue(limits *limit.Table, memory *Memory, state State, found []Found) *Queue {
	q := &Queue{limits: limits, memory: memory, lines: map[uint32]*line{}, last: state.Last, slots: state.Slots}
	slices.SortFunc(found, func(a, b Found) int { return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Slot, a.Slot)) })
	for _, f := range found {
		if f.Number == 0 {
			q.blank = append(q.blank, f.Slot)
		} else {
			q.push(f.Target, f.Item)
		}
	}
	q.Commit(q.last)
	return q
}

// Last returns the highest number given.
func (q *Queue) Last() uint64 { return q.last }

// Slots is above every slot in use.
func (q *Queue) Slots() uint32 { return q.slots }

// Len counts the follow-ups that are not acknowledged.
func (q *Queue) Len() int { return q.count }

// Oldest returns the lowest number that is not acknowledged, or 0.
func (q *Queue) Oldest() (oldest uint64) {
	for _, l := range q.lines {
		if number := l.items[0].Number; oldest == 0 || number < oldest {
			oldest = number
		}
	}
	return oldest
}

// HasRoom reports whether a write may have a follow-up for target. Each target may
// take as much as is still free, so one that is away leaves room for the others.
func (q *Queue) HasRoom(target uint32) bool {
	taken := q.weight
	if l := q.lines[target]; l != nil {
		taken += l.weight
	}
	return !q.limits.Reached(limit.QueueBytes, taken)
}

// Add queues a follow-up whose write is logged at a shard time. The caller must log it in the
// item's slot, in the same entry, and the state too if Slots has changed. The queue may keep data.
func (q *Queue) Add(target uint32, data []byte, time uint64) Item {
	item := Item{Number: max(q.last+1, time), Slot: q.takeSlot(), Size: uint32(len(data))}
	if l := q.lines[target]; (l == nil || !l.failing) && !q.limits.Reached(limit.QueueMemory, int(*q.memory)) {
		item.Data = data
		*q.memory += Memory(len(data))
	}
	q.push(target, item)
	return item
}

func (q *Queue) takeSlot() (slot uint32) {
	switch {
	case len(q.spent) > 0:
		slot, q.spent = pop(q.spent)
	case len(q.blank) > 0:
		slot, q.blank = pop(q.blank)
	default:
		slot = q.slots
		q.slots++
	}
	return slot
}

func pop(slots []uint32) (last uint32, rest []uint32) {
	return slots[len(slots)-1], slots[:len(slots)-1]
}

func (q *Queue) push(target uint32, item Item) {
	l := q.lines[target]
	if l == nil {
		l = &line{target: target}
		q.lines[target] = l
	}
	l.items, l.weight = append(l.items, item), l.weight+item.weight()
	q.count, q.weight, q.last = q.count+1, q.weight+item.weight(), max(q.last, item.Number)
	q.uncommitted = append(q.uncommitted, uncommitted{item.Number, l})
}

// Commit lets the follow-ups up to a number be sent.
func (q *Queue) Commit(number uint64) {
	q.committed = number
	n := 0
	for ; n < len(q.uncommitted) && q.uncommitted[n].number <= number; n++ {
		q.wake(q.uncommitted[n].line)
	}
	q.uncommitted = slices.Delete(q.uncommitted, 0, n)
}

func (q *Queue) wake(l *line) {
	if !l.busy && l.items[0].Number <= q.committed {
		l.busy, q.ready = true, append(q.ready, l)
	}
}

// Send calls deliver for each target that has follow-ups waiting and no delivery on its way. Each call
// must lead to one of Acknowledged or Failed, later. The items are good until deliver returns.
func (q *Queue) Send(deliver func(target uint32, items []Item)) {
	for _, l := range q.ready {
		// One is enough to find out whether a target is back.
		n, weight := 1, l.items[0].weight()
		for !l.failing && n < len(l.items) && l.items[n].Number <= q.committed && !q.limits.Reached(limit.DeliveryBytes, weight) {
			n, weight = n+1, weight+l.items[n].weight()
		}
		deliver(l.target, l.items[:n])
	}
	clear(q.ready)
	q.ready = q.ready[:0]
}

// Acknowledged ends a delivery, whose follow-ups are done up to a number. That
// may be beyond what was sent, and beyond what is committed if another owner has taken over.
func (q *Queue) Acknowledged(target uint32, through uint64) {
	l := q.lines[target]
	for len(l.items) > 0 && l.items[0].Number <= min(through, q.committed) {
		item := &l.items[0]
		q.count, q.weight, l.weight = q.count-1, q.weight-item.weight(), l.weight-item.weight()
		q.spent = append(q.spent, item.Slot)
		q.forget(item)
		l.items = l.items[1:]
	}
	if l.busy, l.failing = false, false; len(l.items) == 0 {
		delete(q.lines, target)
	} else {
		q.wake(l)
	}
}

// Failed ends a delivery that came to nothing. The target may be away for long, so it is left no memory.
func (q *Queue) Failed(target uint32) {
	l := q.lines[target]
	if !l.failing {
		q.forgetAll(l)
	}
	l.failing, q.resting = true, append(q.resting, l)
}

// Retry lets the deliveries that failed be sent again.
func (q *Queue) Retry() { q.ready, q.resting = append(q.ready, q.resting...), nil }

// Sweep returns up to most spent slots. The caller must log them as blank, and the state with them.
func (q *Queue) Sweep(most int) []uint32 {
	kept := max(0, len(q.spent)-most)
	swept := slices.Clone(q.spent[kept:])
	q.spent, q.blank = q.spent[:kept], append(q.blank, swept...)
	slices.SortFunc(q.blank, func(a, b uint32) int { return cmp.Compare(b, a) })
	for len(q.blank) > 0 && q.blank[0] == q.slots-1 {
		q.blank, q.slots = q.blank[1:], q.slots-1
	}
	return swept
}

// Spent counts the slots that Sweep has yet to return.
func (q *Queue) Spent() int { return len(q.spent) }

// Close gives back the queue's memory.
func (q *Queue) Close() {
	for _, l := range q.lines {
		q.forgetAll(l)
	}
}

func (q *Queue) forgetAll(l *line) {
	for i := range l.items {
		q.forget(&l.items[i])
	}
}

func (q *Queue) forget(item *Item) {
	*q.memory -= Memory(len(item.Data))
	item.Data = nil
}
