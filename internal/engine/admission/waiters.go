package admission

import (
	"time"

	"github.com/parcelwise/waybill/internal/model/call"
)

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

// pop removes the oldest.
func (ws *waiters) pop() waiter {
	end := len(*ws) - 1
	top, last := (*ws)[0], (*ws)[end]
	(*ws)[end] = waiter{}
	if *ws = (*ws)[:end]; end > 0 {
		ws.replaceTop(last)
	} else if cap(*ws) > batch {
		*ws = nil
	}
	return top
}
