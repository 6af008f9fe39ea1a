// Package owner decides a shard's requests while this node owns the shard.
//
// An Owner works against applied state plus its own pending entries, and gives
// a final answer only from what has committed. It lives for one ownership: it
// starts when everything in the log is applied, and all that it knows is thrown
// away when it resigns. It does no I/O and reads no clock.
//
// Start with Submit. A write is judged by its id (write.go), against what its client has
// recorded (recall.go). If it is new it is evaluated (evaluate.go) on its record's head (heads.go),
// and waits in a pending entry until that commits (pending.go). Reads are in read.go, and
// those of histories in history.go and readers.go. Follow-ups start at followup.go,
// and writes with parts at parts.go.
package owner

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const (
	// maxHeldTime bounds what all shards hold for a full link, as the writes of calls that time out stay.
	maxHeldTime = 2 * timeout.Call
)

// Applied is the applied state that an owner starts from.
type Applied struct {
	Times entry.Times
	// Got is some moment after those times were made.
	Got clock.Moment
	// Highest is the highest seq that the shard has ever recorded.
	Highest uint64
	// Expiring is set once any record has had a time to live, if only in a pending entry.
	Expiring bool
	// Private is set once the shard has a private record.
	Private bool
	// Locking is set once it has had a lock, or has queued the end of one.
	Locking bool
	// Lineage differs between a shard and any that was restored or recovered from it. Parent is the one before, or 0.
	Lineage, Parent uint64
	// Term is the owner's, and FirstTerm at or below all of its generation's.
	Term, FirstTerm uint64
}

// Owner is one unbroken ownership of one shard. The fields that every write reads come first.
type Owner struct {
	env              *Env
	shard            uint32
	tooFew, resigned bool
	// ownership tells this owner from all others that the node has had.
	ownership uint64

	applied Applied
	// These two are what the node's clock showed at the last entry.
	counted    clock.Moment
	jumped     uint64
	standstill standstill
	recent     once.Recent
	reach      reach
	pending    pending
	tasks      tasks
	// notBefore is a time that no later decision may be logged before, such as one in another shard's log.
	notBefore uint64
	// erasedAt is at or above the seq of every erasure's note so far, and below those to come.
	erasedAt uint64
	// endedAt is the latest time at which another shard is known to have logged the end of a lock for this one.
	endedAt uint64
	// parts is nil while the shard has had nothing to do with a write that has any.
	parts *parts
	// unconfirmed has the reads that no entry will confirm.
	unconfirmed batches

	// These three watch for changes. Each has a map that is nil while it does not.
	paging  map[historyID]*paging
	readers readers
	warming warming

	// holding counts the writes that wait for their predecessors, and held has them in order of seq.
	holding int
	held    map[once.ClientKey][]*task
	// waiting has the writes that wait for room, in order of arrival. While listed, the owner is in Env.waiting.
	waiting []*task
	listed  bool
	// loading has the tasks that wait for each head that is being read from the store.
	loading map[call.KeyID][]*task
	// Until so many checkpoints have begun, the store may have records from earlier owners that none has saved.
	inheritedUntil uint64

	// deadlineSet is when a record last got a deadline, or else when the ownership began.
	deadlineSet time.Duration
	patrol      patrol
	rolling     rolling
	streams     streams
	// followUps is nil while the shard has had nothing to do with any.
	followUps *followUps
	// imports is nil until the owner is sent one.
	imports *imports
}

// New starts an ownership. Every entry in the shard's log must be applied, and one
// of them must be of the present term.
func New(env *Env, shard uint32, applied Applied) *Owner {
	env.ownerships++
	o := &Owner{
		env:       env,
		shard:     shard,
		applied:   applied,
		counted:   applied.Got,
		jumped:    env.Now.Jumped - unloggedJumps(env.Now, &applied),
		recent:    once.NewRecent(applied.Highest),
		pending:   pending{highest: applied.Highest},
		erasedAt:  applied.Highest,
		ownership: env.ownerships,
		loading:   make(map[call.KeyID][]*task),
		held:      make(map[once.ClientKey][]*task),
		reach:     reach{swept: env.Now.Mono},

		deadlineSet: env.Now.Mono,
		streams:     streams{untracked: applied.Highest != 0},
	}
	// A shard that has had neither a write nor a follow-up has no records. Nearly all its first keys are new.
	if applied.Highest != 0 || applied.Private {
		o.inheritedUntil = env.created.covered()
	}
	if applied.Locking {
		o.loadParts()
	} else if applied.Private {
		o.followUps = newFollowUps(o)
		o.loadFollowUps()
	}
	return o
}

// Submit takes a call. The owner either answers it or returns it from Resign.
func (o *Owner) Submit(c *call.Call) {
	t, kind := o.tasks.start(c, o.env.spareTask), c.Brief().Kind
	o.env.spareTask = nil
	switch {
	case o.heldTooLong():
		o.answer(t, api.Refusal(api.Cause_OVERLOADED, "the owner has too much work in progress"))
	case !o.Serves():
		o.answer(t, api.Refusal(api.Cause_RESTORING, "the shard is being restored or recovered, and does not serve yet; or its cluster is retired"))
	case kind == call.Read:
		o.readOnArrival(t)
	case logs(c):
		o.decide(t)
	case o.foreseesWholePage(c):
		o.readmit(o.tasks.finish(t))
	default:
		o.awaitConfirmation(t)
	}
	if !t.answered() {
		o.tasks.enlist(t)
	} else if kind == call.Write || kind == call.Read {
		// A task of these kinds that ends at once is in no list, so the next call may have it.
		o.env.spareTask = t
	}
}

// logs tells the requests that are decided from those that are read.
func logs(c *call.Call) bool {
	if kind := c.Brief().Kind; kind != call.Other {
		return kind != call.Read
	}
	switch body := c.Request().Request.(type) {
	case *api.Request_Delivery, *api.Request_Import:
		return true
	case *api.Request_Refused:
		return body.Refused.GetClearThrough() != 0 || len(body.Refused.GetReconcile()) > 0
	}
	return false
}

func (o *Owner) heldTooLong() bool {
	p := &o.pending
	return p.heldBack && o.env.Now.Mono-p.unsent.opened > maxHeldTime
}

// Tick answers the calls that have waited too long, and lets old records go.
func (o *Owner) Tick() {
	now := *o.env.Now
	for _, t := range o.tasks.unanswered() {
		switch {
		case now.Mono >= t.call.Deadline:
			o.unhold(t)
			o.answer(t, timedOut())
		case t.heldUntil != 0 && now.Mono >= t.heldUntil:
			o.unhold(t)
			o.answer(t, once.Waiting.Answer())
		}
	}
	for _, c := range o.takeBatched(func(c *call.Call) bool { return now.Mono >= c.Deadline }) {
		o.respond(c, timedOut().Response())
	}
	o.dropSpentReads()
	o.waiting = slices.DeleteFunc(o.waiting, (*task).answered)
	if span, due := o.reach.sweep(now.Mono); due {
		o.recent.Sweep(now.Cluster-uint64(span.Microseconds()), o.pending.applied)
	}
	o.leaveOutStandstill()
	if o.applied.Expiring {
		o.patrolDeadlines()
	}
	if o.followUps.known() {
		o.followUps.source.tick()
		o.parts.tick()
	}
	o.makeRolls()
	o.sweepStreams()
	if !o.rolling.reading && o.owesTime() { // Before the patrol or the sweep, that entry could take their room at every tick.
		o.LogTime()
	}
}

func timedOut() *api.Answer {
	return api.Refusal(api.Cause_TIMED_OUT, "the owner could not settle the request in time")
}

// Progress returns the charge of the calls in progress, and the work that has been served since it was last asked.
func (o *Owner) Progress() (inProgress call.Charge, served int) {
	served, o.tasks.served = o.tasks.served, 0
	return o.tasks.charge, served
}

// Remembered returns the number of clients whose latest record is in memory.
func (o *Owner) Remembered() int { return o.recent.Len() }

// Suspend returns the calls still unanswered, as Resign does, and keeps all
// else. Their writes may yet commit, and a call that comes again is a retry like any other.
func (o *Owner) Suspend() []*call.Call {
	calls := o.takeBatched(anyCall)
	for _, t := range slices.Clone(o.tasks.unanswered()) {
		o.unhold(t)
		calls = append(calls, o.tasks.finish(t))
	}
	o.dropSpentReads()
	return append(calls, o.takeReaders()...)
}

// Resign ends the ownership and returns the calls still unanswered: those in batches, and then
// the rest in order of arrival. Their writes may yet commit; the next owner will find their records.
func (o *Owner) Resign() []*call.Call {
	o.resigned = true
	o.leaveRoom()
	o.dropSweep()
	o.env.withParts = slices.DeleteFunc(o.env.withParts, func(other *Owner) bool { return other == o })
	if o.followUps.known() {
		o.followUps.source.queue.Close()
	}
	calls := o.takeBatched(anyCall)
	for _, t := range o.tasks.unanswered() {
		calls = append(calls, t.call)
	}
	return append(calls, o.takeReaders()...)
}

func anyCall(*call.Call) bool { return true }

// load reads the store off this goroutine. The result is dropped if the owner has resigned.
func (o *Owner) load(read func(state.Reader) error, done func()) {
	o.env.Load(o.shard, read, o.unlessResigned(done))
}

// scan is load for a long read.
func (o *Owner) scan(read func(state.Reader) error, done func()) {
	o.env.Scan(o.shard, read, o.unlessResigned(done))
}

func (o *Owner) unlessResigned(done func()) func() {
	return func() {
		if !o.resigned {
			done()
		}
	}
}
