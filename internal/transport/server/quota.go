package server

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
)

// The port decides nothing about load. It reads what comes, and calls wait at their
// owners, oldest first (package admission). When as many are open as there is
// room for, streams take turns at being read, and TCP holds their clients back.

const (
	// maxPerClient bounds the open work of a connection, or of all those of a token's name.
	maxPerClient = 4 << 10
	// httpWork stands for the goroutine and the buffers of an HTTP request.
	httpWork = 8
	// waitingWork is how much of the capacity there must be for each read that waits. It leaves an HTTP request 80 KiB of the node's memory.
	waitingWork = 4
)

// openWork counts the work of the calls that await their replies.
type openWork struct {
	capacity int64
	room     func() int // may be nil
	// quotas is the number of those who take calls in: each poller, the pumps, and HTTP.
	quotas int64

	// Every call changes work, and reads its neighbours.
	_    cpu.CacheLinePad
	work atomic.Int64
	_    cpu.CacheLinePad
	// waiting counts the reads that wait for events. They are no load, and no part of work.
	waiting atomic.Int64
	// waiters counts the names that have any of those.
	waiters atomic.Int64
	// held counts the streams that have input, and are not read.
	held atomic.Int64
	// behind counts the readers that have left input unread, for want of time or of room.
	behind atomic.Int64
	closed atomic.Bool
}

// quota is one reader's part of the open calls.
type quota struct {
	all    *openWork
	work   atomic.Int64
	behind atomic.Bool
	_      cpu.CacheLinePad // The next reader's follows.
}

// newQuota must be called before any is used.
func (o *openWork) newQuota() *quota {
	o.quotas++
	return &quota{all: o}
}

func (q *quota) add(work int64) {
	q.work.Add(work)
	q.all.work.Add(work)
}

// load is what an open call counts as.
type load struct {
	work  int32
	waits bool
}

func loadOf(c *call.Call) load { return load{work: int32(c.Charge().Work), waits: c.Waits()} }

// count adds a call to the open ones, or with a sign of -1 takes it back. It returns the
// work that the caller must add to its quota, or take from it. A read that waits has none.
func (o *openWork) count(a *account, l load, sign int64) (work int64) {
	a.countOpen(sign * int64(l.work))
	if l.waits {
		o.countWaiting(a, sign)
		return 0
	}
	return int64(l.work)
}

func (o *openWork) countWaiting(a *account, sign int64) {
	o.waiting.Add(sign)
	if a != nil {
		if has := a.waiting.Add(sign); has == 0 || has == sign {
			o.waiters.Add(sign)
		}
	}
}

func (q *quota) setBehind(behind bool) {
	switch {
	case q.behind.Swap(behind) == behind:
	case behind:
		q.all.behind.Add(1)
	default:
		q.all.behind.Add(-1)
	}
}

// Behind reports whether requests are queueing in the sockets.
func (s *Server) Behind() bool { return s.calls.behind.Load() > 0 || len(s.firstPump) > 0 }

// full reports whether streams must be left unread.
func (q *quota) full() bool { return q.fullWith(0) }

// fullWith is full for a reader that has yet to add some work.
func (q *quota) fullWith(more int64) bool { return q.exceedsWith(more, q.all.limit()) }

// exceeds reports whether a limit leaves no room for the reader. A quarter of it is shared out, so that
// the reader who happens to come first cannot take all. A closed port reads on, to refuse.
func (q *quota) exceeds(limit int64) bool { return q.exceedsWith(0, limit) }

func (q *quota) exceedsWith(more, limit int64) bool {
	all := q.all
	// The reader's own count comes first, as no other processor changes it.
	return q.work.Load()+more > limit/4/all.quotas && all.work.Load()+more >= limit*3/4 && !all.closed.Load()
}

func (o *openWork) limit() int64 {
	if o.room == nil {
		return o.capacity
	}
	return min(o.capacity, int64(o.room()))
}

// refusal returns the answer to a new call, if a client with so much work open may make none.
func (o *openWork) refusal(p *pass, waits bool, mine int64) *api.Answer {
	switch {
	case o.closed.Load():
		return api.Refusal(api.Cause_NOT_SERVING, "this node is stopping: retry the same id on another")
	case mine >= maxPerClient:
		return overloaded("this client has too many requests open")
	case waits && !o.mayWait(p.account):
		return api.Refusal(api.Cause_OVERLOADED, "this node has too many reads that wait for events")
	}
	return nil
}

// mayWait reports whether there is a place for one more read. A handful of names could take them all.
func (o *openWork) mayWait(a *account) bool {
	places := o.capacity / waitingWork
	return o.waiting.Load() < places || a != nil && fair.MayExceed(int(places), int(a.waiting.Load()), int(o.waiters.Load()))
}

func overloaded(why string) *api.Answer {
	return api.Refusal(api.Cause_OVERLOADED, why+": retry the same id after a pause")
}
