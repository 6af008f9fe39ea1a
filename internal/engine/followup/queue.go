package followup

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
)

// overhead is what a follow-up counts for besides its bytes, so that bounds on bytes bound counts too.
const overhead = 192

// reservePart is how much of what is left in the reserve one sender may have: see HasRoom.
const reservePart = 128

// Item is a queued follow-up.
type Item struct {
	Number, Term uint64
	Slot         uint32
	Size         uint32
	// Pair is what PairOf gives for its write's own key and its own. It is 0 for an end, and before format 10.
	Pair uint64
	// Sender is the name that its write was made under.
	Sender call.Sender
	// reserved is set if it counts against the reserve, and apart if it is in its sender's own place, and counts against nothing else.
	reserved, apart bool
	// Data is an encoded api.QueuedFollowUp, or nil if only the slot has it.
	Data []byte
}

func (i *Item) weight() int { return int(i.Size) + overhead }

// SenderOf returns the name that an encoded api.QueuedFollowUp was made under.
func SenderOf(data []byte) call.Sender {
	var queued api.Plain
	queued.BeginQueued(data) // It reads the client, whatever follows.
	return call.SenderOfClient(queued.Client)
}

// line is what waits for one target, in order.
type line struct {
	target uint32
	items  []Item
	weight int
	// busy is set while the line is ready, resting, or has a delivery on its way.
	busy bool
	// failing is set from a delivery that came to nothing until one that did not.
	failing bool
	// unreconciled is set from Reconcile until the target agrees. Asked means that the last delivery was made since.
	unreconciled, asked bool
	// first is room for the one item that most lines ever have.
	first [1]Item
}

// Memory counts the bytes of follow-ups that some queues hold.
type Memory int

// Host acts for a Queue.
type Host interface {
	// Deliver must lead to one of Acknowledged, Failed or Rest, later. The items are good until it returns.
	Deliver(target uint32, after Mark, items []Item)
	// LoadReceipt must lead to Resume, later.
	LoadReceipt(target uint32)
	// LogReceipt puts one into the open entry.
	LogReceipt(target uint32, receipt Receipt)
}

// Queue is one owner's picture of its shard's slots and receipts, pending entries included.
// It says what to log and what to send, and does neither.
type Queue struct {
	limits *limit.Table
	memory *Memory
	host   Host

	// marks has the latest that is known of each target's. If allMarks is set, there are no others.
	marks    map[uint32]Mark
	allMarks bool

	lines         map[uint32]*line
	count, weight int
	// bySender has the parts of weight that are not 0.
	bySender fair.Tally
	// reserved is the part of weight that is in the reserve.
	reserved int
	// apart counts the items in each sender's own place, if it has any. They are no part of any weight.
	apart fair.Tally
	// last is the highest number given, and committed the highest that may be sent.
	last, committed uint64
	uncommitted     []uncommitted
	// The ready lines have something to send. The resting ones wait for Retry.
	ready, resting []*line

	// Each slot below slots is in a line, spent or blank. A spent one still holds an
	// acknowledged follow-up. Most are soon used again, and that removes it for free.
	slots uint32
	spent []spent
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
	// End is what Slot.End returns.
	End *api.QueuedFollowUp
}

// NewQueue returns the queue of a shard with this state and all the slots that it counts.
// IsNew means that the shard has no receipts.
func NewQueue(limits *limit.Table, memory *Memory, host Host, state State, found []Found, isNew bool) *Queue {
	q := &Queue{
		limits: limits, memory: memory, host: host, marks: map[uint32]Mark{}, allMarks: isNew,
		lines: map[uint32]*line{}, bySender: fair.Tally{}, apart: fair.Tally{}, last: state.Last, slots: state.Slots,
	}
	slices.SortFunc(found, func(a, b Found) int { return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Slot, a.Slot)) })
	for _, f := range found {
		if f.Number == 0 {
			q.blank = append(q.blank, f.Slot)
		} else {
			f.apart = !q.HasRoom(f.Target, f.Sender, int(f.Size))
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
		if len(l.items) > 0 && (oldest == 0 || l.items[0].Number < oldest) {
			oldest = l.items[0].Number
		}
	}
	return oldest
}

// HasRoom reports whether a write may have a follow-up for target. Each target may
// take as much as is still free, so one that is away leaves room for the others.
//
// One sender could keep that full. So an eighth more is reserved for those that would have very little queued, with size added.
// It has a count of its own, as the lines of other targets may grow after this one is full.
func (q *Queue) HasRoom(target uint32, sender call.Sender, size int) bool {
	left := q.reserve() - max(q.reserved, q.weight-q.limits.Of(limit.QueueBytes))
	return !q.limits.Reached(limit.QueueBytes, q.taken(target)) || q.bySender[sender]+size+overhead <= left/reservePart
}

// HasPlace reports whether a sender's own place is free. That takes one write's follow-ups, for which there is no room.
// Enough senders use up any reserve, and nothing queued can be taken back. But none can take another's place.
func (q *Queue) HasPlace(sender call.Sender) bool { return q.apart[sender] == 0 }

func (q *Queue) reserve() int { return q.limits.Of(limit.QueueBytes) / 8 }

// taken counts a target's own line twice.
func (q *Queue) taken(target uint32) int {
	if l := q.lines[target]; l != nil {
		return q.weight + l.weight
	}
	return q.weight
}

// Add queues a follow-up whose write is logged at a shard time, in a term. The caller must log it in the
// item's slot, in the same entry, and the state too if Slots has changed. The queue may keep data. Apart puts it in its sender's own place.
func (q *Queue) Add(target uint32, data []byte, time, term, pair uint64, apart bool) Item {
	item := Item{Number: max(q.last+1, time), Term: term, Slot: q.takeSlot(), Size: uint32(len(data)), Pair: pair, Sender: SenderOf(data), apart: apart}
	if l := q.lines[target]; (l == nil || !l.failing) && !q.limits.Reached(limit.QueueMemory, int(*q.memory)) {
		item.Data = data
		*q.memory += Memory(len(data))
	}
	q.push(target, item)
	return item
}

// Receipt returns what may be logged of a target whose mark is known.
func (q *Queue) Receipt(target uint32) Receipt {
	receipt := Receipt{Mark: q.marks[target], Through: q.last}
	if l := q.lines[target]; l != nil && len(l.items) > 0 {
		receipt.Through = l.items[0].Number - 1
	}
	return receipt
}

func (q *Queue) line(target uint32) *line {
	l := q.lines[target]
	if l == nil {
		l = &line{target: target}
		l.items, q.lines[target] = l.first[:0], l
	}
	return l
}

func (q *Queue) push(target uint32, item Item) {
	// A sender with much queued is here only with the rest of a write that had room.
	item.reserved = q.taken(target) >= q.limits.Of(limit.QueueBytes) && q.bySender[item.Sender] <= q.reserve()/reservePart
	l := q.line(target)
	l.items, q.last = append(l.items, item), max(q.last, item.Number)
	q.charge(l, &item, 1)
	q.uncommitted = append(q.uncommitted, uncommitted{item.Number, l})
}

// charge counts an item, or with a sign of -1 takes that back.
func (q *Queue) charge(l *line, item *Item, sign int) {
	if q.count += sign; item.apart {
		q.apart.Add(item.Sender, sign)
		return
	}
	weight := sign * item.weight()
	q.weight, l.weight = q.weight+weight, l.weight+weight
	q.bySender.Add(item.Sender, weight)
	if item.reserved {
		q.reserved += weight
	}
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

// shift removes the first of a line, and returns its slot.
func (q *Queue) shift(l *line) (slot uint32) {
	item := &l.items[0]
	q.charge(l, item, -1)
	q.forget(item)
	l.items = l.items[1:]
	return item.Slot
}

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
