package owner

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// task is a call on its way through the owner. It waits in one place at a time.
type task struct {
	// call is nil once answered. A task that timed out stays where it was
	// waiting, so each step that resumes one checks for that.
	call *call.Call

	// found is what the store said of the client, when memory had made foundSweeps sweeps.
	found       *state.Found
	foundSweeps uint64

	// answer is given when the entry that the task waits for is applied.
	answer *api.Answer
	// heldUntil is set while a write waits for its predecessor.
	heldUntil time.Duration
	// confirmation numbers the round of messages that will confirm a read.
	confirmation uint64
}

func (t *task) answered() bool { return t.call == nil }

func (t *task) attempt() once.Attempt { return once.AttemptOf(t.call.Request) }

// tasks lists an owner's calls in order of arrival, wherever each is waiting.
type tasks struct {
	list []*task
	open int
	// charge is that of the open ones but for the held, and served the work of those that lately got a real answer.
	charge call.Charge
	served int
}

func (ts *tasks) add(c *call.Call) *task {
	if len(ts.list) > 2*ts.open {
		ts.unanswered()
	}
	t := &task{call: c}
	ts.list = append(ts.list, t)
	ts.open++
	ts.charge = ts.charge.Plus(c.Charge())
	return t
}

// finish returns the task's call, or nil if it was already answered.
func (ts *tasks) finish(t *task) *call.Call {
	c := t.call
	if c != nil {
		*t = task{}
		ts.open--
		ts.charge = ts.charge.Minus(c.Charge())
	}
	if ts.open == 0 {
		// This spares add a look at tasks that have left the processor's cache.
		clear(ts.list)
		ts.list = ts.list[:0]
	}
	return c
}

func (ts *tasks) unanswered() []*task {
	ts.list = slices.DeleteFunc(ts.list, (*task).answered)
	return ts.list
}
