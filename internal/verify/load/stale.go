package load

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/verify/load/ledger"
)

// A stale read is judged by what was acknowledged MaxStale before it was sent. The ledger keeps no past,
// so each such read notes what is known of its target now, and reads one that was noted just over that long ago.

// lateNote is how much longer ago that may be. An older note would blunt the check.
const lateNote = 100 * time.Millisecond

type notedReads struct {
	mu     sync.Mutex
	oldest []notedRead
}

type notedRead struct {
	ledger.Read
	at time.Duration
}

// beginRead must be called before a read is sent, which is then of the result's Target.
func (r *run) beginRead(target ledger.Target) ledger.Read {
	read := r.ledger.BeginRead(target)
	if r.MaxStale == 0 {
		return read
	}
	return r.noted.exchange(notedRead{read, r.now()}, r.MaxStale)
}

func (n *notedReads) exchange(fresh notedRead, maxStale time.Duration) ledger.Read {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.oldest = append(n.oldest, fresh)
	ripe := fresh.at - maxStale
	for len(n.oldest) > 1 && n.oldest[0].at < ripe-lateNote && n.oldest[1].at < ripe {
		n.oldest = n.oldest[1:]
	}
	first := n.oldest[0]
	if first.at >= ripe {
		return fresh.Unbounded()
	}
	n.oldest = n.oldest[1:]
	return first.Stale()
}
