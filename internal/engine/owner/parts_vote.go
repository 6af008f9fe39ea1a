package owner

import (
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

var errLockLost = errors.New("this is a part of a write that applied, but a forced recovery has cost the part its lock, so it was not applied")

// namesLock reports whether d is a prepare or a question. Either may have the owner send something to its source.
func namesLock(d *api.Delivery) bool { return d.GetPrepare() != nil || d.GetAsk() != nil }

// isOwnPart reports whether a home could have sent this part here. Nothing that a node sends may stop another.
func (o *Owner) isOwnPart(part *api.QueuedFollowUp) bool {
	hash := api.HashOf(part.GetFollowUp().GetKey())
	return part.Lock != nil && part.Check() == nil && len(part.Then) <= api.MaxFollowUps &&
		part.Lock.KeyHash == hash && api.ShardOfHash(hash, o.env.Shards) == o.shard
}

// takePrepare locks a part's record if the part would apply, and votes.
func (ls *locks) takePrepare(t *task, d *api.Delivery) {
	o := ls.owner
	if !o.isOwnPart(d.Prepare) {
		o.answer(t, api.Refusal(api.Cause_MALFORMED, "the prepare is not valid for this shard"))
		return
	}
	wanted := lock.Wanted(d.Prepare, d.Source)
	// A copy of a prepare finds its own lock. The record can't have changed under that lock, so the vote is the same.
	held := ls.on(wanted.KeyHash)
	switch {
	case held != nil && held.Lock != wanted:
		ls.awaitTurn(t, held, wanted)
	case held == nil && ls.isKeptOut(t, wanted):
	case held == nil && o.parts.trails.holdsBack(t, wanted.KeyHash, d.Prepare.Then, d.Source):
	case held == nil && o.parts.trails.isFullFor(t, d.Prepare.Then):
	case held == nil && ls.isFullFor(d.Source):
		o.answer(t, api.Refusal(api.Cause_OVERLOADED, "the shard has too many locks"))
	case held == nil && !o.HasRoom():
		o.awaitRoom(t)
	default:
		ls.vote(t, d.Prepare.FollowUp, wanted)
	}
}

func (ls *locks) vote(t *task, part *api.FollowUp, wanted lock.Lock) {
	o := ls.owner
	head, ok := o.head(part.Key)
	if !ok {
		o.loadHead(head, t)
		return
	}
	o.eraseIfExpired(head)
	o.inOneEntry(func() {
		done := new(api.Delivered)
		response := &api.Response{Response: &api.Response_Delivered{Delivered: done}}
		effect, err := o.evaluatePart(head, part)
		if err != nil {
			// A "no" waits for a commit too. It may rest on pending writes, or come from an owner that has been deposed.
			done.FailedOp, done.Current = o.env.evaluator.Failure(head.latest, o.env.packedOps)
			done.Time = o.open().times.Time
			o.replyOnCommit(t, response)
			return
		}
		done.Vote = lock.Vote(call.DecodeAnswer(effect.Answer).Results)
		held := ls.on(wanted.KeyHash)
		if held == nil {
			held = ls.take(wanted)
		}
		ls.replyWhenLocked(t, held, response)
	})
}

// replyWhenLocked gives a "yes" once the lock's own entry has committed. A copy of the prepare needs no further
// commit, since only its home can end that lock. So a vote arrives even if a commit takes longer than a call lasts.
func (ls *locks) replyWhenLocked(t *task, held *heldLock, response *api.Response) {
	o, done := ls.owner, response.GetDelivered()
	if held.entry <= o.pending.applied {
		done.Time = o.applied.Times.Time
		o.reply(t, response)
		return
	}
	if held.voter != nil {
		o.answer(held.voter, renewedAnswer(0))
	}
	taken := o.pending.numbered(held.entry)
	done.Time, held.voter, taken.replies = taken.times.Time, t, append(taken.replies, reply{t, response})
}

// evaluatePart leaves the operations in Env.packedOps.
func (o *Owner) evaluatePart(h *head, part *api.FollowUp) (*record.Effect, error) {
	o.env.packedOps = operation.Pack(o.env.packedOps[:0], part.Ops...)
	return o.env.evaluator.Evaluate(h.latest, o.env.packedOps, o.times(), o.applied.Lineage)
}

// takeEnd is takeFollowUp for the second line. It logs a commit or a release. If it cannot, the task waits or is answered.
func (tg *target) takeEnd(t *task, line uint32, encoded []byte) (done bool) {
	o, end := tg.owner, new(api.QueuedFollowUp)
	if end.UnmarshalVT(encoded) != nil || end.FollowUp != nil && !o.isOwnPart(end) {
		o.answer(t, api.Refusal(api.Cause_MALFORMED, "the delivery has an end that is not valid for this shard"))
		return false
	}
	if !o.hasRoomFor([]byte(end.Client)) {
		o.awaitRoom(t)
		return false
	}
	locks := &o.needParts().locks
	held := locks.on(end.Lock.GetKeyHash())
	isOwn := held.is(followup.ShardOf(line), end.Lock)
	switch {
	case end.FollowUp == nil:
	case !isOwn:
		return tg.refuseNoted(t, line, encoded, []byte(end.Client), end.Seq, errLockLost)
	case !tg.commit(t, line, end, encoded):
		return false
	}
	if isOwn {
		o.parts.trails.leave(end, held.Home)
		locks.end(held)
	}
	return true
}

// commit applies a part that has its lock. The record may have passed its deadline since the vote, and is erased only afterwards.
func (tg *target) commit(t *task, line uint32, part *api.QueuedFollowUp, encoded []byte) (done bool) {
	o := tg.owner
	head, ok := o.head(part.FollowUp.Key)
	if !ok {
		o.loadHead(head, t)
		return false
	}
	effect, err := o.evaluatePart(head, part.FollowUp)
	if err != nil {
		return tg.refuseNoted(t, line, encoded, []byte(part.Client), part.Seq, err)
	}
	o.noteFollowUp(line, []byte(part.Client), part.Seq)
	w := tg.applyEffect([]byte(part.Client), part.Seq, head, effect)
	record.MarkAsPart(&w)
	o.add(&w)
	o.env.Stats.PartsApplied++
	return true
}
