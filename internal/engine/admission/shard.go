package admission

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Shard is one shard's part of the queue.
type Shard struct {
	ID uint32

	waiting waiters
	// work is that of the calls that wait.
	work     int
	arrivals uint64
	// listed is set while the queue knows that the shard may have calls waiting.
	listed bool

	// granted has the calls that the queue has admitted, until their owner takes them.
	granted    []*call.Call
	inProgress call.Charge
	// movedAt is when the shard last finished a call, or began one with none in progress.
	movedAt time.Duration
}

// waiter has all that the queue needs to know of a call, whose own memory goes cold.
type waiter struct {
	// rank is a cluster time. Arrival breaks ties, so that a client's calls keep their order.
	rank, arrival uint64
	hasSeq        bool
	// until is the last moment at which admitting it is worth while.
	until  time.Duration
	charge call.Charge
	call   *call.Call
}

func (w *waiter) before(other *waiter) bool {
	return w.rank < other.rank || w.rank == other.rank && w.arrival < other.arrival
}

// waiters is a heap, with the oldest on top. Package container/heap would allocate for each call, and take twice as long.
type waiters []waiter

// rise puts w at i, or above it.
func (ws waiters) rise(i int, w waiter) {
	for ; i > 0 && w.before(&ws[(i-1)/2]); i = (i - 1) / 2 {
		ws[i] = ws[(i-1)/2]
	}
	ws[i] = w
}

// replaceTop moves the gap down to a leaf first, as w is among the youngest.
func (ws waiters) replaceTop(w waiter) {
	i := 0
	for child := 1; child < len(ws); i, child = child, 2*child+1 {
		if child+1 < len(ws) && ws[child+1].before(&ws[child]) {
			child++
		}
		ws[i] = ws[child]
	}
	ws.rise(i, w)
}

// oldestWrite returns the rank of the oldest write from i down, or 0. It looks only
// near the top: where so many reads are ahead of the writes, the next need not be.
func (ws waiters) oldestWrite(i int) uint64 {
	switch {
	case i >= min(len(ws), 2*batch-1):
		return 0
	case ws[i].hasSeq:
		return ws[i].rank
	}
	return older(ws.oldestWrite(2*i+1), ws.oldestWrite(2*i+2))
}

func (ws waiters) restore() {
	for i, w := range ws {
		ws.rise(i, w)
	}
}

func (s *Shard) push(w waiter) {
	w.arrival = s.arrivals
	s.arrivals++
	s.waiting, s.work = append(s.waiting, w), s.work+w.charge.Work
	s.waiting.rise(len(s.waiting)-1, w)
}

func (s *Shard) pop() waiter {
	end := len(s.waiting) - 1
	top, last := s.waiting[0], s.waiting[end]
	s.waiting[end] = waiter{}
	s.waiting, s.work = s.waiting[:end], s.work-top.charge.Work
	if end > 0 {
		s.waiting.replaceTop(last)
	} else if cap(s.waiting) > batch {
		s.waiting = nil
	}
	return top
}

// Holds reports whether the shard has calls that its owner has not been given.
func (s *Shard) Holds() bool { return len(s.waiting)+len(s.granted) > 0 }

// TakeGranted returns the calls that the queue has admitted. The list is good until the next round.
func (s *Shard) TakeGranted() []*call.Call {
	granted := s.granted
	s.granted = granted[:0]
	return granted
}

func (s *Shard) begin(charge call.Charge, now time.Duration) {
	if s.inProgress.Work == 0 {
		s.movedAt = now
	}
	s.inProgress = s.inProgress.Plus(charge)
}

// stalled reports whether the shard has long finished nothing. It has probably lost its majority.
func (s *Shard) stalled(now time.Duration) bool {
	return s.inProgress.Work > 0 && now-s.movedAt > timeout.InProgress
}

// oldestFirst is a heap of shards, by their oldest calls.
type oldestFirst []*Shard

func (ss oldestFirst) Len() int           { return len(ss) }
func (ss oldestFirst) Swap(i, j int)      { ss[i], ss[j] = ss[j], ss[i] }
func (ss oldestFirst) Less(i, j int) bool { return ss[i].waiting[0].rank < ss[j].waiting[0].rank }
func (ss *oldestFirst) Push(s any)        { *ss = append(*ss, s.(*Shard)) }

func (ss *oldestFirst) Pop() any {
	last := (*ss)[len(*ss)-1]
	*ss = (*ss)[:len(*ss)-1]
	return last
}
