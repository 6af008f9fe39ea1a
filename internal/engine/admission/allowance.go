package admission

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Allowance is the queue as one of a round's goroutines uses it, for shards that
// no other touches. But for one count, it only reads the queue, which takes in its changes at Collect.
type Allowance struct {
	queue *Queue
	// room is what it may still admit in this round.
	room call.Charge

	// These are changes since the last Collect.
	listed                              []*Shard
	waiting, joined, admitted, finished int
	inProgress                          call.Charge
	refused                             uint64
}

// Offer takes a call for a shard that the node owns, and reports whether it is admitted.
// If not it waits, or has been refused for want of memory.
func (a *Allowance) Offer(s *Shard, c *call.Call) (admitted bool) {
	q, charge := a.queue, c.Charge()
	if !s.Holds() && hasRoom(a.room) && q.takes(s) {
		s.begin(charge, q.now.Mono)
		a.room, a.inProgress = a.room.Minus(charge), a.inProgress.Plus(charge)
		a.admitted += charge.Work
		return true
	}
	if most := q.mayWaitFor(s, c); s.work >= most/2 || q.waiting+int(q.joined.Load()) >= most {
		a.refused++
		q.limits.table.Hit(limit.CallMemory)
		q.refuse(c, "too many requests are waiting for this owner", q.retryAfter())
		return false
	}
	rank, hasSeq := q.rank(c)
	s.push(waiter{rank: rank, hasSeq: hasSeq, until: c.Deadline - timeout.ToFinish, charge: charge, call: c}, c.Sender, q.floors.of(c.Sender))
	if c.Sender != 0 {
		s.came = append(s.came, q.now.Cluster)
	}
	a.waiting, a.joined = a.waiting+charge.Work, a.joined+charge.Work
	q.joined.Add(int64(charge.Work))
	if !s.listed {
		s.listed, a.listed = true, append(a.listed, s)
	}
	return false
}

// mayWaitFor keeps a fifth for senders that have little waiting, as one other could fill the rest through many nodes.
// Imports may fill only a quarter, as they send again at once and would leave no place for clients.
func (q *Queue) mayWaitFor(s *Shard, c *call.Call) int {
	most := q.mayWait()
	if isImport(c) {
		return most / 4
	}
	if l := s.lineOf(c.Sender); c.Sender != 0 && (c.Charge().Work > batch || l != nil && l.work >= batch) {
		return most - most/5
	}
	return most
}

// Progress takes an owner's word on what it has in progress, and on the work that it has finished since its last.
func (a *Allowance) Progress(s *Shard, inProgress call.Charge, finished int) {
	a.inProgress = a.inProgress.Plus(inProgress.Minus(s.inProgress))
	s.inProgress = inProgress
	if finished > 0 {
		a.finished += finished
		s.movedAt = a.queue.now.Mono
	}
}

// Withdraw returns all that a shard holds, oldest first, as the node no longer owns it.
func (a *Allowance) Withdraw(s *Shard) []*call.Call {
	calls := slices.Clone(s.TakeGranted())
	a.waiting -= s.work
	for len(s.lines) > 0 {
		calls = append(calls, s.pop().call)
	}
	return calls
}

func hasRoom(room call.Charge) bool { return room.Work > 0 && room.Bytes > 0 }

func isImport(c *call.Call) bool {
	return c.Brief().Kind == call.Other && c.Request().GetImport() != nil
}

// rank returns the time from which a request counts as having waited.
func (q *Queue) rank(c *call.Call) (_ uint64, hasSeq bool) {
	// A look-up is a read. Its seq may be a day old, and says nothing of how long it has waited.
	// So is a write that is too old to apply. After an outage it may be sent for minutes, with no final answer.
	if brief := c.Brief(); brief.Seq != 0 && brief.Kind != call.Other && !q.isTooOld(brief.Seq) {
		return min(brief.Seq, q.now.Cluster), true
	}
	// An import goes after every call that comes while it waits. It loses nothing by waiting, and a write's id may expire.
	if isImport(c) {
		return q.now.Cluster + uint64(timeout.Call.Microseconds()), false
	}
	// A read has no seq to keep its place by, so it must get in at its first attempt. A delivery
	// counts as one: ranked by the age of its follow-ups, a backlog of them would shut out all clients.
	// It goes by writes alone. Reads that handed on one late retry's rank would stay ahead of all writes.
	if q.oldestWrite != 0 {
		return min(q.now.Cluster, q.oldestWrite+uint64(timeout.InProgress.Microseconds())), false
	}
	return q.now.Cluster, false
}

// isTooOld allows for more than the window's grace.
func (q *Queue) isTooOld(seq uint64) bool {
	return seq < q.now.Cluster && q.now.Cluster-seq > uint64((q.window+q.window/10).Microseconds())
}
