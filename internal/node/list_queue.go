package node

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/parcelwise/waybill/internal/model/call"
)

// A listQueue gives senders turns at a few places. Each waits in a line of its
// own, and only the first of each line waits for a place. One that is alone gets them all.
type listQueue struct {
	places *semaphore.Weighted

	mu    sync.Mutex
	lines map[call.Sender]*listLine
}

type listLine struct {
	first  *semaphore.Weighted
	length int
}

func newListQueue(places int64) *listQueue {
	return &listQueue{places: semaphore.NewWeighted(places), lines: map[call.Sender]*listLine{}}
}

// enter waits for a place. Unless it fails, the caller must leave.
func (q *listQueue) enter(ctx context.Context, sender call.Sender) error {
	line := q.resize(sender, 1)
	defer q.resize(sender, -1)
	if err := line.first.Acquire(ctx, 1); err != nil {
		return err
	}
	defer line.first.Release(1)
	return q.places.Acquire(ctx, 1)
}

func (q *listQueue) leave() { q.places.Release(1) }

func (q *listQueue) resize(sender call.Sender, by int) *listLine {
	q.mu.Lock()
	defer q.mu.Unlock()
	line := q.lines[sender]
	if line == nil {
		line = &listLine{first: semaphore.NewWeighted(1)}
		q.lines[sender] = line
	}
	if line.length += by; line.length == 0 {
		delete(q.lines, sender)
	}
	return line
}
