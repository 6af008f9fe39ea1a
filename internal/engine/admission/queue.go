package admission

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/call"
)

// batch is how many of a shard's calls go in together, though other shards have
// older ones. They share a log entry, so a node with a queue does more than one without.
const batch = 16

// hotRounds is how many times the work of roundTime hot shards may add to a round, if no other shard waits.
const hotRounds = 2

// hotShards is how many must have long queues before all clients are held back.
const hotShards = 4

// Queue is a node's admission queue. Only an Allowance may be used while a round's goroutines run.
type Queue struct {
	now *clock.Now
	// window is how long an id lasts.
	window time.Duration
	// capacity bounds the work that the node holds, and maxBytes the memory of that in progress.
	capacity, maxBytes int
	// elsewhere is the work that is in progress or parked, as of the round's start.
	elsewhere int
	limits    limits

	shards     []*Shard
	allowances []*Allowance
	// listed has the shards that may have calls waiting, and ready is scratch space for those that may admit them.
	listed []*Shard
	ready  oldestFirst
	floors floors

	// joined is the work that has begun to wait since the allowances were collected. It is all that they share, as each could otherwise fill the queue by itself.
	joined atomic.Int64

	congested  bool
	waiting    int
	inProgress call.Charge
	// stalled is the part of inProgress that is in stalled shards, as last counted.
	stalled int
	// oldest is the rank of the oldest call that the last round had no room for, or 0.
	// oldestWrite is the same for writes, as far as they are near the front.
	// behindSince is since when calls have always been queueing, here or in the sockets, or 0.
	oldest, oldestWrite uint64
	behindSince         time.Duration
	// long means that enough waits to keep the node busy, whatever else comes.
	long bool

	// worked is what the present round has done so far.
	worked           roundWork
	began, reviewed  time.Duration
	queued, refusals uint64
}

// New returns an empty queue.
func New(now *clock.Now, window time.Duration, table *limit.Table) *Queue {
	memory := table.Of(limit.CallMemory)
	return &Queue{now: now, window: window, capacity: call.Capacity(int64(memory)), maxBytes: memory / 2, limits: limits{table: table}}
}

// Capacity returns how much work fits into the memory for calls.
func (q *Queue) Capacity() int { return q.capacity }

// mayWait returns the part of the capacity that is left to the queue. Work elsewhere counts a quarter more, for the
// packets that bring and carry it. Half is always left, so that shards that are stalled or have no owner can't shut the others out.
func (q *Queue) mayWait() int { return max(q.capacity-q.elsewhere-q.elsewhere/4, q.capacity/2) }

// Add makes a shard known to the queue.
func (q *Queue) Add(s *Shard) { q.shards = append(q.shards, s) }

// NewAllowance returns the queue's part for one goroutine.
func (q *Queue) NewAllowance() *Allowance {
	q.allowances = append(q.allowances, &Allowance{queue: q})
	return q.allowances[len(q.allowances)-1]
}

// Round is what the queue must know of a round that begins.
type Round struct {
	// Took is how long the last one ran. Beside is a part of that in which it worked on no calls.
	Took, Beside time.Duration
	// Received is how many bytes this one has from other nodes.
	Received int
	// Parked is the work that waits for shards to have owners.
	Parked int
	// Unread means that more calls queue in the sockets.
	Unread bool
	// Congested means that the node can take on nothing, as its disk is far behind.
	Congested bool
}

// Begin admits the oldest calls, and calls granted for each shard that gets some.
func (q *Queue) Begin(round Round, granted func(*Shard)) {
	now := q.now.Mono
	q.limits.ranRound(now, round.Took, round.Beside, q.worked)
	q.limits.finish(0, now-q.began)
	q.worked, q.began, q.congested = roundWork{received: round.Received / call.BytesPerWork}, now, round.Congested
	if now-q.reviewed >= timeout.Overloaded {
		q.reviewed = now
		q.expire()
		q.countStalled()
	}

	room := q.grant(q.room(), granted)
	q.elsewhere, q.worked.limited = q.inProgress.Work+round.Parked, q.Due()
	if q.oldest == 0 && !round.Unread {
		q.behindSince = 0
	} else if q.behindSince == 0 {
		q.behindSince = now
	}
	// Few goroutines use up their allowances, so each may have twice its share of the work.
	shares := len(q.allowances)
	share := call.Charge{Work: (min(2, shares)*room.Work + shares - 1) / shares, Bytes: room.Bytes / shares}
	for _, a := range q.allowances {
		a.room = share
	}
}

// Collect takes in what was done with an allowance.
func (q *Queue) Collect(a *Allowance) {
	q.listed = append(q.listed, a.listed...)
	q.waiting += a.waiting
	q.joined.Add(int64(-a.joined))
	q.inProgress = q.inProgress.Plus(a.inProgress)
	q.worked.admitted += a.admitted
	q.refusals += a.refused
	q.limits.finish(a.finished, 0)
	*a = Allowance{queue: q, room: a.room, listed: a.listed[:0]}
}

// Due reports whether a round would admit a call that waits.
func (q *Queue) Due() bool {
	return q.waiting > 0 && hasRoom(q.room()) && slices.ContainsFunc(q.listed, q.isReady)
}

// LacksMemory reports whether no call can be admitted until others have ended, as their answers could fill the memory.
func (q *Queue) LacksMemory() bool { return q.inProgress.Bytes >= q.maxBytes }

func (q *Queue) room() call.Charge {
	if q.congested {
		return call.Charge{}
	}
	room := q.roomInProgress()
	room.Work = min(room.Work, q.limits.perRound())
	return room
}

func (q *Queue) roomInProgress() call.Charge {
	moving := max(q.inProgress.Work-q.stalled, 0)
	return call.Charge{Work: q.limits.inProgress() - moving, Bytes: q.maxBytes - q.inProgress.Bytes}
}

// takes reports whether a shard may have more in progress, if the node may.
func (q *Queue) takes(s *Shard) bool {
	return !q.setsAside(s) && s.inProgress.Bytes < q.maxBytes/2 && 2*s.inProgress.Work < q.limits.table.Of(limit.OwnerCalls)
}

// setsAside reports whether a shard gets no more because it is stalled. Stalled shards together may have as
// much as an idle node. They may only be waiting for very slow disks, and a sync that carries nothing is lost time.
func (q *Queue) setsAside(s *Shard) bool {
	return q.stalled >= q.limits.table.Of(limit.FirstInProgress) && s.stalled(q.now.Mono)
}

func (q *Queue) isReady(s *Shard) bool { return len(s.lines) > 0 && q.takes(s) }

// grant admits the oldest calls, and returns the room that is left.
func (q *Queue) grant(room call.Charge, granted func(*Shard)) call.Charge {
	q.listed = slices.DeleteFunc(q.listed, func(s *Shard) bool {
		s.listed = len(s.lines) > 0
		return !s.listed
	})
	half, first := room.Work/2, uint64(math.MaxUint64)
	for _, s := range q.listed {
		if q.takes(s) {
			first = min(first, s.rank())
		}
	}
	// A busy sender's turns would give each of its shards the same, and so starve one that needs more.
	// A large call may pass their half, and the other is kept all the same. Room that comes back one such call at a time would else be all theirs.
	if kept := (call.Charge{Work: room.Work - half, Bytes: room.Bytes - room.Bytes/2}); hasRoom(room) {
		left := q.grantBy((*Shard).since, first, room.Minus(kept), half, granted)
		room = kept.Plus(call.Charge{Work: max(left.Work, 0), Bytes: max(left.Bytes, 0)})
	}
	room = q.grantBy((*Shard).rank, math.MaxUint64, room, half, granted)
	if hasRoom(room) {
		q.feedHotShards(room)
	}
	q.survey()
	if q.oldest != 0 && room.Work <= 0 && !q.congested {
		q.limits.hit(q.inProgress.Work - q.stalled)
	}
	return room
}

// grantBy serves the shards whose places are before an end, in their order. None gets another batch once it has so many calls.
func (q *Queue) grantBy(place func(*Shard) uint64, end uint64, room call.Charge, most int, granted func(*Shard)) call.Charge {
	wants := func(s *Shard) bool {
		if !q.isReady(s) || len(s.granted) >= max(most, 1) {
			return false
		}
		s.place = place(s)
		return s.place < end
	}
	q.ready = q.ready[:0]
	for _, s := range q.listed {
		if wants(s) {
			q.ready = append(q.ready, s)
		}
	}
	for heap.Init(&q.ready); hasRoom(room) && len(q.ready) > 0; {
		s := q.ready[0]
		if len(s.granted) == 0 {
			granted(s)
		}
		for i := 0; i < batch && hasRoom(room) && q.isReady(s); i++ {
			room = room.Minus(q.admitOldest(s))
		}
		if wants(s) {
			heap.Fix(&q.ready, 0)
		} else {
			heap.Pop(&q.ready)
		}
	}
	return room
}

// feedHotShards follows a round in which only hot shards were left waiting, and leaves the
// room that is kept for others. A hot shard works on one goroutine, while the others do little.
// With only half a short round, the rounds' own costs would take a fifth of its rate.
func (q *Queue) feedHotShards(kept call.Charge) {
	extra := min(max(hotRounds*q.limits.workIn(roundTime), q.limits.perRound()/2), q.limits.table.Of(limit.RoundWork)/2)
	room := q.roomInProgress().Minus(kept)
	room.Work, room.Bytes = min(room.Work, extra), q.maxBytes/2-q.inProgress.Bytes
	for _, s := range q.listed {
		for len(s.granted) > 0 && hasRoom(room) && q.isReady(s) {
			room = room.Minus(q.admitOldest(s))
		}
	}
}

func (q *Queue) admitOldest(s *Shard) call.Charge {
	l := s.lines[0]
	w := s.take(l)
	// A client that resends on a timer has several copies waiting. They have one rank, and go in as one.
	for len(l.waiting) > 0 && l.waiting[0].rank == w.rank && w.call.IsCopy(l.waiting[0].call) {
		other := s.take(l)
		q.waiting -= other.charge.Work
		w.call.Join(other.call)
	}
	q.floors.raise(l, w.charge, q.now.Cluster)
	s.settle(l)
	s.granted = append(s.granted, w.call)
	s.begin(w.charge, q.now.Mono)
	q.waiting -= w.charge.Work
	q.inProgress = q.inProgress.Plus(w.charge)
	q.worked.admitted += w.charge.Work
	q.queued++
	return w.charge
}

// survey finds the oldest call that is left, and whether the queue is long enough. One or two hot shards don't make it so.
func (q *Queue) survey() {
	enough, spread := q.limits.enoughWaiting(), 0
	q.oldest, q.oldestWrite = 0, 0
	for _, s := range q.listed {
		if !q.setsAside(s) {
			spread += min(s.work, enough/hotShards+1)
		}
		if len(s.lines) > 0 && !q.setsAside(s) {
			q.oldest, q.oldestWrite = older(q.oldest, s.lines[0].rank()), older(q.oldestWrite, s.lines.oldestWrite())
		}
	}
	q.long = spread >= enough
}

// older takes 0 for no rank.
func older(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// expire refuses the calls that could no longer be answered in time. They have
// waited long enough to be sent again at once, and will then be the oldest.
func (q *Queue) expire() {
	for _, s := range q.listed {
		for _, w := range s.takeOverdue(q.now.Mono) {
			q.waiting -= w.charge.Work
			q.refusals++
			q.refuse(w.call, "the request has waited too long for the owner", 0)
		}
	}
}

// countStalled finds the work in progress that must not keep other shards' calls out.
func (q *Queue) countStalled() {
	q.stalled = 0
	if q.inProgress.Work == 0 {
		return
	}
	for _, s := range q.shards {
		if s.stalled(q.now.Mono) {
			q.stalled += s.inProgress.Work
		}
	}
}

// retryAfter is no longer than calls have been queueing. Delay goes by what the node has lately finished, so
// a new owner that has been idle would send the calls of a failover away for seconds, and then stand idle again.
func (q *Queue) retryAfter() time.Duration {
	return min(q.Pressure().Delay, max(q.behindFor(), timeout.Overloaded))
}

func (q *Queue) behindFor() time.Duration {
	if q.behindSince == 0 {
		return 0
	}
	return q.now.Mono - q.behindSince
}

func (q *Queue) refuse(c *call.Call, why string, wait time.Duration) {
	if q.congested {
		why += ", whose disk is full or far behind"
	}
	response := api.Refusal(api.Cause_OVERLOADED, why+": retry the same id").Response()
	response.Now, response.RetryAfterMicros = q.now.Cluster, uint32(min(max(wait, time.Millisecond), timeout.Call).Microseconds())
	c.Reply(response)
}

// Pressure tells how far the node's room has run out.
type Pressure struct {
	// Overloaded is the one meaning of that word: calls have been queueing for timeout.Overloaded.
	Overloaded bool
	// Delay is about how long a new call would wait.
	Delay time.Duration
	// Prolonged is how much longer a full round is made, so that its overhead leaves time for calls.
	Prolonged time.Duration
	// Room is how much work the host may have open. It should leave more in its sockets.
	Room int
	// These are amounts of work too.
	Waiting, InProgress, Limit, PerRound int
	// Queued and Refused count the calls that were admitted after a wait, and those that never were.
	Queued, Refused uint64
}

// Pressure returns the pressure as of the last round.
func (q *Queue) Pressure() Pressure {
	limit, room := q.limits.inProgress(), q.capacity
	if q.long {
		// Reading more would take time from the calls that are in, and some would wait past their deadlines.
		room = min(room, q.limits.enoughWaiting())
	}
	return Pressure{
		Room:       room,
		Overloaded: q.behindFor() >= timeout.Overloaded,
		Delay:      time.Duration(q.waiting) * timeout.InProgress / time.Duration(limit),
		Prolonged:  q.limits.overhead.prolonged(),
		Waiting:    q.waiting,
		InProgress: q.inProgress.Work,
		Limit:      limit,
		PerRound:   q.limits.perRound(),
		Queued:     q.queued,
		Refused:    q.refusals,
	}
}
