package load

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// A trial stops offering writes once one has waited this long: the peer is far behind.
	giveUpAfter = 3 * time.Second
	drainTime   = 10 * time.Second
	checkTime   = time.Minute
	tick        = 100 * time.Microsecond
)

// Client speaks to one peer's cluster.
type Client interface {
	// Queues says how many queues to fill. A key's writes all go to one.
	Queues() int
	// Serve sends a queue's writes and reports their answers, until ctx ends.
	Serve(ctx context.Context, queue *Queue) error
	// Stored reads back what the cluster holds.
	Stored(ctx context.Context) (Stored, error)
}

// Queue holds writes that are due.
type Queue struct {
	Number int
	run    *run
	due    chan int
}

// Take waits for a write, and adds those that are already waiting, up to most.
// It returns none once ctx has ended.
func (q *Queue) Take(ctx context.Context, most int) []*Write {
	var batch []*Write
	select {
	case index := <-q.due:
		batch = append(batch, q.Write(index))
	case <-ctx.Done():
		return nil
	}
	for len(batch) < most {
		select {
		case index := <-q.due:
			batch = append(batch, q.Write(index))
		default:
			return batch
		}
	}
	return batch
}

// Write returns the write with the given Index.
func (q *Queue) Write(index int) *Write { return &q.run.writes[index] }

// Answer records the peer's answer to w. The result must be the same for every send of an id.
func (q *Queue) Answer(w *Write, result int64, duplicate bool) {
	w.result, w.duplicate = result, duplicate
	w.answered.Store(int64(q.run.now()))
}

type run struct {
	Config
	writes []Write
	start  time.Time
	// The writes before offered have fallen due, and those before settled need no more waiting for.
	offered, settled int
}

// Run plays a trial and checks it. cpu returns the servers' CPU time so far.
func Run(ctx context.Context, c Config, client Client, cpu func() time.Duration) (Figures, error) {
	r := &run{Config: c, writes: plan(c)}
	serving, stop := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	queues := make([]*Queue, client.Queues())
	for i := range queues {
		// The trial gives up long before a queue of this size is full.
		queues[i] = &Queue{Number: i, run: r, due: make(chan int, 1000+int(2*c.Rate*giveUpAfter.Seconds()))}
		wg.Go(func() { stop(client.Serve(serving, queues[i])) })
	}

	r.start = time.Now()
	cpuAtZero := make(chan time.Duration, 1)
	atZero := time.AfterFunc(c.Warmup, func() { cpuAtZero <- cpu() })
	r.offer(serving, queues)
	end := r.now()
	var used time.Duration
	if !atZero.Stop() {
		used = cpu() - <-cpuAtZero
	}
	for serving.Err() == nil && r.longestWait() > 0 && r.now() < end+drainTime {
		time.Sleep(10 * time.Millisecond)
	}
	err := context.Cause(serving)
	stop(nil)
	wg.Wait()

	figures := r.figures(end, used)
	if err != nil {
		return figures, err
	}
	if err := checkAnswers(r.writes); err != nil {
		return figures, err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	stored, err := client.Stored(ctx)
	if err != nil {
		return figures, fmt.Errorf("reading back: %w", err)
	}
	return figures, checkStored(r.writes, stored)
}

func (r *run) now() time.Duration { return time.Since(r.start) }

// offer hands each write to its queue when it falls due, whatever has been answered.
func (r *run) offer(ctx context.Context, queues []*Queue) {
	for r.offered < len(r.writes) && ctx.Err() == nil && r.longestWait() < giveUpAfter {
		for now := r.now(); r.offered < len(r.writes) && r.writes[r.offered].due < now; r.offered++ {
			w := &r.writes[r.offered]
			// A repeat never races its original, so there is just one right answer to each.
			if w.isRepeat() && !r.writes[w.ID].isAnswered() {
				continue
			}
			select {
			case queues[int(w.Key)%len(queues)].due <- w.Index:
				w.sent = now
			default:
				return
			}
		}
		time.Sleep(tick)
	}
}

// longestWait returns the age of the oldest open write, or 0 if there is none.
func (r *run) longestWait() time.Duration {
	for ; r.settled < r.offered; r.settled++ {
		if w := &r.writes[r.settled]; w.sent != 0 && !w.isAnswered() {
			return r.now() - w.due
		}
	}
	return 0
}
