package owner

import (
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
	once.ShowFor(answer, t.call.Brief().Key())
	id := t.call.Request().GetOutcome()
	if !isSearch(id) || answer.Outcome != api.Outcome_EXPIRED || answer.Position != 0 {
		o.answer(t, answer)
		return
	}
	// That there is no sign says nothing of the time before the outcomes that are kept.
	answer.KeptFrom, answer.ClaimsLost = o.applied.Times.KeptFrom, o.env.Origins.ClaimsLost(id.Client, o.env.Policy)
	if id.Seq >= o.applied.Times.Lost {
		o.answer(t, answer)
		return
	}
	if !o.needFollowUps() || !o.followUps.source.knowsOrphans() {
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
	for _, line := range s.orphanedIn {
		o.env.Deliver(followup.Address(&api.Delivery{Source: o.shard, Term: o.applied.Term, Sought: id}, line), o)
	}
}

// knowsOrphans logs that it does, so that later owners need not ask every shard again, or wait for a dead one.
func (s *source) knowsOrphans() bool {
	o := s.owner
	if s.orphansBelow != o.applied.Times.Lost && s.allAgree() && o.HasRoom() {
		s.orphansBelow = o.applied.Times.Lost
		o.logFollowUpState()
	}
	return s.orphansBelow == o.applied.Times.Lost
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

// seek answers only on a commit, as a deposed owner may lack notes.
func (tg *target) seek(t *task, d *api.Delivery) {
	o, done := tg.owner, new(api.Delivered)
	note, floor := once.FollowUpsOf([]byte(d.Sought.Client), followup.LineFrom(d)), d.Sought.Seq
	o.load(func(store state.Reader) error {
		// A note's own seq is above its write's, and both rise from one to the next.
		for at := floor; done.Sign < floor; {
			found, err := store.Find(o.shard, state.Query{Client: string(note[:]), Seq: at, Since: at})
			switch {
			case found.Record != nil:
				done.Sign, at = binary.BigEndian.Uint64(found.Record.Answer), at+1
			case found.Latest > at:
				at = found.Latest
			default:
				done.Sign = 0
				return err
			}
		}
		return nil
	}, func() {
		done.KeptFrom = o.applied.Times.KeptFrom
		o.replyOnCommit(t, &api.Response{Response: &api.Response_Delivered{Delivered: done}})
	})
}
