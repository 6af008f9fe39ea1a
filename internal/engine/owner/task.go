package owner

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// task is a call that has yet to be decided or read. It waits in one place at a time.
type task struct {
	// call is nil once it is answered, or has its answer in an entry. A task that timed
	// out stays where it was waiting, so each step that resumes one checks for that.
	call *call.Call

	// found is what the store said of the client, when memory had made foundSweeps sweeps.
	found       *state.Found
	foundSweeps uint64

	// heldUntil is set while a write waits for its predecessor, or for the time to reach its seq.
	heldUntil time.Duration

	// aside is set while the task waits for a lock, for votes or for commits, and its charge does not count.
	aside bool
	// passedLock is set once a read has waited for a lock.
	passedLock bool

	// deferred is set if the task only stands for some follow-ups that have waited behind a lock.
	deferred *deferredList

	// predecessor is what became of the one that a strict write names.
	predecessor fate
	// notFollowedUp is set once a cancel's id is known not to be a follow-up's.
	notFollowedUp bool
	// searchFrom, unless it is 0, is where an outbox's search above this look-up's id must begin: see floors.go.
	searchFrom uint64
	// loggedTime and emptyAt are for a read with a cursor from before the first event: see history_empty.go.
	loggedTime bool
	emptyAt    uint64
}

func (t *task) answered() bool { return t.call == nil }

// query returns what the store is asked about the task's client.
func (t *task) query(times entry.Times) state.Query {
	brief := t.call.Brief()
	return state.Query{Client: string(brief.Client()), Seq: brief.Seq, Since: once.Attempt{Seq: brief.Seq, After: brief.After}.Since(times)}
}

func (o *Owner) attemptOf(brief *call.Brief) once.Attempt {
	return once.Attempt{Seq: brief.Seq, After: brief.After, Origin: o.env.Origins.Of(brief.Lineage, o.shard)}
}

// tasks keeps count of an owner's calls.
type tasks struct {
	// charge is that of all but the held, and served the work of those that lately got a real answer.
	charge call.Charge
	served int
	// aside counts the tasks that are set aside, and so are not in charge either.
	aside int
	// list has the tasks that have had to wait, in order of arrival. Open counts those not yet answered.
	open int
	list []*task
}

// start returns a task for a call. Most writes never wait, so they can all have the same one.
func (ts *tasks) start(c *call.Call, spare *task) *task {
	if spare == nil {
		spare = new(task)
	}
	spare.call = c
	ts.open++
	ts.charge = ts.charge.Plus(c.Charge())
	return spare
}

// enlist notes that a task waits.
func (ts *tasks) enlist(t *task) {
	if len(ts.list) > 2*ts.open {
		ts.unanswered()
	}
	ts.list = append(ts.list, t)
}

// finish returns the task's call, or nil if it was already answered.
func (ts *tasks) finish(t *task) *call.Call {
	if t.answered() {
		return nil
	}
	c := t.call
	ts.takeBack(t)
	ts.charge = ts.charge.Minus(c.Charge())
	*t = task{}
	if ts.open--; ts.open == 0 && len(ts.list) > 0 {
		// This spares enlist a look at tasks that have left the processor's cache.
		clear(ts.list)
		ts.list = ts.list[:0]
	}
	return c
}

func (ts *tasks) unanswered() []*task {
	ts.list = slices.DeleteFunc(ts.list, (*task).answered)
	return ts.list
}
