package owner

import (
	"time"
	"unsafe"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// batch is what waits for one word from a majority: a log entry that is not yet applied,
// with its calls, or else only reads, which wait for a heartbeat.
type batch struct {
	batchState
	room batchRoom
}

// batchState is all that recycle resets.
type batchState struct {
	// The owner numbers its entries from 1. Reads get their number from AskToConfirm.
	number uint64
	next   *batch
	// These are the time at which an entry was opened, and the count of checkpoints then.
	opened      time.Duration
	checkpoints uint64
	// closed is set when it is full, or its times are too old to decide any more writes by.
	closed  bool
	times   entry.Times
	highest uint64
	// size is what an entry counts for among the pending bytes. Admission bounds the answers.
	size    int
	data    []byte
	changes []change
	losses  []historyLoss
	answers []answer
	// kept is where the next bytes of those two go. It is in the room, or else the last of borrowed.
	kept     []byte
	borrowed [][]byte
	// retries are other copies of ids that this entry settles.
	retries []*task
	// reads arrived before the majority was asked, so its word confirms them.
	reads   []*task
	replies []reply
	// queued is the number of the last follow-up that it queues, or 0.
	queued uint64
	// unlocked has the hashes of the keys whose locks it ends.
	unlocked []uint64
}

// answer is a final answer or a record, encoded. Its call is nil if that could not wait.
type answer struct {
	call    *call.Call
	encoded []byte
}

// charge is less than its call's for a read, which was admitted for the largest record that there can be.
func (a answer) charge() call.Charge { return a.call.ChargeWith(len(a.encoded)) }

type reply struct {
	task     *task
	response *api.Response
}

// keep returns a copy that lasts as long as the batch.
func (b *batch) keep(bytes []byte) []byte {
	const chunkSize = 4 << 10
	if len(bytes) > cap(b.kept)-len(b.kept) {
		b.kept = recycle.Get(max(len(bytes), chunkSize))[:0]
		b.borrowed = append(b.borrowed, b.kept)
	}
	b.kept = append(b.kept, bytes...)
	return b.kept[len(b.kept)-len(bytes):]
}

// batchRoom is where a batch of a few writes has all its parts, so that they can be prefetched together.
type batchRoom struct {
	answers [8]answer
	kept    [448]byte
	changes [8]change
	data    [1760]byte
}

// newBatch takes the spare one that was used last, which is the most likely to be in the processor's cache.
// One that is likely to be long gets lists that have grown already, or a hot shard's would be garbage after each entry.
func (env *Env) newBatch(long bool) *batch {
	spare := &env.spareBatches
	if len(env.spareLong) > 0 && (long || len(*spare) == 0) {
		spare = &env.spareLong
	}
	if n := len(*spare); n > 0 {
		b := (*spare)[n-1]
		(*spare)[n-1], *spare, env.spareSize = nil, (*spare)[:n-1], env.spareSize-b.memory()
		return b
	}
	b := new(batch)
	b.useRoom()
	return b
}

func (b *batch) useRoom() {
	room := &b.room
	b.answers, b.changes, b.kept, b.data = room.answers[:0], room.changes[:0], room.kept[:0], room.data[:0]
}

// isLong reports whether a batch has more than its room holds.
func (b *batch) isLong() bool {
	return len(b.data) > len(b.room.data) || len(b.answers) > len(b.room.answers)
}

// memory is about how much a batch holds.
func (b *batch) memory() int {
	const changeSize, answerSize = int(unsafe.Sizeof(change{})), int(unsafe.Sizeof(answer{}))
	return int(unsafe.Sizeof(*b)) + cap(b.data) + cap(b.changes)*changeSize + cap(b.answers)*answerSize
}

// recycle takes back a batch that has left its queue. Nothing may use its bytes afterwards: not its
// entry, its answers or the heads that it kept. It keeps its longer lists only if it has needed them.
func (env *Env) recycle(b *batch) {
	const leastSpareMemory = 2 << 20
	for _, chunk := range b.borrowed {
		recycle.Put(chunk)
	}
	clear(b.answers)
	if len(b.borrowed) > 0 {
		clear(b.changes)
		clear(b.borrowed)
	}
	spare := &env.spareLong
	if !b.isLong() {
		spare = &env.spareBatches
		b.useRoom()
	}
	b.batchState = batchState{
		data: b.data[:0], changes: b.changes[:0], answers: b.answers[:0],
		kept: b.room.kept[:0], borrowed: b.borrowed[:0],
	}
	if env.spareSize+b.memory() <= max(env.SpareMemory, leastSpareMemory) {
		*spare, env.spareSize = append(*spare, b), env.spareSize+b.memory()
	}
}

// batches is a queue. Each field is nil if there is no such batch.
type batches struct {
	// unsent is the first that the majority has yet to be asked about.
	first, unsent, last *batch
}

func (q *batches) empty() bool { return q.first == nil }

// open returns the batch that takes new calls, or nil.
func (q *batches) open() *batch {
	if q.unsent == nil || q.last.closed {
		return nil
	}
	return q.last
}

func (q *batches) push(b *batch) {
	if q.empty() {
		q.first = b
	} else {
		q.last.next = b
	}
	q.last = b
	if q.unsent == nil {
		q.unsent = b
	}
}

func (q *batches) pop() *batch {
	b := q.first
	q.first = b.next
	if q.empty() {
		q.last = nil
	}
	if q.unsent == b {
		q.unsent = b.next
	}
	return b
}

// addAnswer has a task's call answered with the batch.
func (o *Owner) addAnswer(b *batch, t *task, encoded []byte) {
	a := answer{call: o.tasks.finish(t), encoded: b.keep(encoded)}
	b.answers, o.tasks.charge = append(b.answers, a), o.tasks.charge.Plus(a.charge())
}

// giveAnswers is for a batch that a majority has agreed to.
func (o *Owner) giveAnswers(b *batch) {
	for i, a := range b.answers {
		if ahead := i + prefetchedAnswers; ahead < len(b.answers) {
			b.answers[ahead].call.PrefetchReply()
		}
		if a.call != nil {
			o.tasks.charge = o.tasks.charge.Minus(a.charge())
			o.respondEncoded(a.call, a.encoded)
		}
	}
}

// takeBatched takes from their batches those calls that unwanted picks. Writes come in log order.
func (o *Owner) takeBatched(unwanted func(*call.Call) bool) (calls []*call.Call) {
	for _, first := range [...]*batch{o.pending.first, o.unconfirmed.first} {
		for b := first; b != nil; b = b.next {
			for i, a := range b.answers {
				if a.call != nil && unwanted(a.call) {
					o.tasks.charge = o.tasks.charge.Minus(a.charge())
					calls, b.answers[i].call = append(calls, a.call), nil
				}
			}
		}
	}
	return calls
}
