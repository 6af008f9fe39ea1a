package owner

import (
	"cmp"
	"encoding/binary"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A recovery may lose a write and keep its follow-up, which is then the write's only sign. So a target notes the id of each
// follow-up under its client and source. A recovered source passes a search on to the targets in which any has outlived its write.

// inquiry is a search that waits for targets.
type inquiry struct {
	task   *task
	answer *api.Answer
	open   int
}

// answerSearch gives a look-up its answer, once any targets that may have a later id of its client have been asked.
func (o *Owner) answerSearch(t *task, answer *api.Answer) {
	if t.answered() {
		return
	}
	once.ShowFor(answer, t.call.Brief().Key(), t.call.Scoped)
	id := t.call.Request().GetOutcome()
	if !isSearch(id) || answer.Outcome != api.Outcome_EXPIRED || answer.Position != 0 {
		o.answer(t, answer)
		return
	}
	// That there is no sign says nothing of the time before the outcomes that are kept.
	tableFrom, lost := answer.KeptFrom, o.applied.Times.Lost
	answer.KeptFrom, answer.ClaimsLost = o.applied.Times.KeptFrom, o.env.Origins.ClaimsLost(id.Client, o.env.Policy)
	// A stream table reaches further back, which matters only if a claim may be lost. Then so does any recovery of this shard.
	if tableFrom != 0 && id.Seq < answer.ClaimsLost {
		answer.KeptFrom, lost = tableFrom, cmp.Or(lost, o.env.Origins.RecoveredBefore(o.shard, o.env.Policy))
	}
	if id.Seq >= lost {
		o.answer(t, answer)
		return
	}
	if !o.needFollowUps() || !o.followUps.source.knowsOrphans(lost) {
		o.answer(t, api.Refusal(api.Cause_RESTORING, "the shard was recovered, and has yet to learn which of its follow-ups were done"))
		return
	}
	s := &o.followUps.source
	if id.Seq > s.orphaned {
		o.answer(t, answer)
		return
	}
	if len(s.orphanedIn) == 0 {
		// The recovery was under format 5, which left no signs.
		answer.KeptFrom = max(answer.KeptFrom, s.orphaned+1)
		o.answer(t, answer)
		return
	}
	if s.inquiries == nil {
		s.inquiries = map[*api.WriteID]*inquiry{}
	}
	id = id.CloneVT()
	s.inquiries[id] = &inquiry{task: t, answer: answer, open: len(s.orphanedIn)}
	var lostUpTo *api.DeliveryMark
	if o.streams.coverage.From != 0 && api.IsStream([]byte(id.Client)) && id.Seq < answer.ClaimsLost {
		lostUpTo = &api.DeliveryMark{Number: min(s.orphaned, answer.ClaimsLost)}
	}
	for _, line := range s.orphanedIn {
		o.env.Deliver(followup.Address(&api.Delivery{Source: o.shard, Term: o.applied.Term, Sought: id, After: lostUpTo}, line), o)
	}
}

// knowsOrphans logs that it does, so that later owners need not ask every shard again, or wait for a dead one.
func (s *source) knowsOrphans(lost uint64) bool {
	o := s.owner
	if s.orphansBelow != lost && s.allAgree() && o.HasRoom() {
		s.orphansBelow = lost
		o.logFollowUpState()
	}
	return s.orphansBelow == lost
}

func (s *source) takeSign(id *api.WriteID, done *api.Delivered) {
	q := s.inquiries[id]
	if done == nil {
		s.owner.answer(q.task, api.Refusal(api.Cause_RESTORING, "the shard was recovered, and one that has its follow-ups does not answer"))
	}
	q.answer.Position, q.answer.KeptFrom = max(q.answer.Position, done.GetSign()), max(q.answer.KeptFrom, done.GetKeptFrom())
	if q.open--; q.open == 0 {
		delete(s.inquiries, id)
		s.owner.answer(q.task, q.answer)
	}
}

// seek answers only on a commit, as a deposed owner may lack notes. If the delivery has a mark, the stream table is
// asked too, and the mark's number is at or above the seq of each write that was lost together with its claim.
func (tg *target) seek(t *task, d *api.Delivery) {
	o, done := tg.owner, new(api.Delivered)
	note, floor := once.FollowUpsOf([]byte(d.Sought.Client), followup.LineFrom(d)), d.Sought.Seq
	row, lostUpTo := once.FollowUpsFrom(d.Sought.Client), d.After.GetNumber()
	var table remembered
	o.load(func(store state.Reader) (err error) {
		if done.Sign, err = notedFrom(store, o.shard, note, floor); err != nil || lostUpTo == 0 {
			return err
		}
		return table.read(store, o.shard, row)
	}, func() {
		// The row does not say from which shard a follow-up came, so it counts only where the notes may be gone.
		keptFrom := o.applied.Times.KeptFrom
		if floor < keptFrom && (table.Highest >= floor && table.Lowest <= min(lostUpTo, keptFrom) || table.hides(floor)) {
			done.Sign = max(done.Sign, table.Highest, table.folded)
		}
		done.KeptFrom = table.knownFrom(&o.applied.Times)
		o.replyOnCommit(t, &api.Response{Response: &api.Response_Delivered{Delivered: done}})
	})
}

// notedFrom returns the seq of a write from floor on that one of these notes has, or 0.
func notedFrom(store state.Reader, shard uint32, note once.Note, floor uint64) (seq uint64, _ error) {
	// A note's own seq is above its write's, and both rise from one to the next.
	for at := floor; seq < floor; {
		found, err := store.Find(shard, state.Query{Client: string(note[:]), Seq: at, Since: at})
		switch {
		case found.Record != nil:
			seq, at = binary.BigEndian.Uint64(found.Record.Answer), at+1
		case found.Latest > at:
			at = found.Latest
		default:
			return 0, err
		}
	}
	return seq, nil
}
