package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// refuseFollowUp lists a follow-up that cannot apply. If the list is full it stays with its source, and the task is answered.
func (o *Owner) refuseFollowUp(t *task, queued *api.QueuedFollowUp, why error) (done bool) {
	f := o.followUps
	if o.env.Limits.Reached(limit.RefusedFollowUps, f.state().Listed()) {
		o.answer(t, api.Refusal(api.Cause_QUEUE_FULL, "the list of refused follow-ups is full"))
		return false
	}
	f.refused++
	o.logPrivate(followup.RefusedKey(f.refused), followup.AppendRefused(o.env.privateHead, &api.RefusedFollowUp{
		Position: f.refused, Time: o.times().Time, Reason: why.Error(),
		Client: queued.Client, Seq: queued.Seq, FollowUp: queued.FollowUp,
	}))
	o.logFollowUpState()
	return true
}

// clearRefused drops the list up to a position. To do so twice is harmless, as positions are not used again.
func (o *Owner) clearRefused(t *task, through uint64) {
	switch {
	case !o.awaitFollowUps(t):
		return
	case !o.HasRoom():
		o.awaitRoom(t)
		return
	case o.followUps.cleared < min(through, o.followUps.refused):
		o.inOneEntry(func() {
			for f := o.followUps; f.cleared < min(through, f.refused); {
				f.cleared++
				o.logBlank(followup.RefusedKey(f.cleared))
			}
			o.logFollowUpState()
		})
	}
	o.replyOnCommit(t, &api.Response{Response: &api.Response_Refused{Refused: &api.RefusedPage{}}})
}

// listRefused serves a confirmed read of the list.
func (o *Owner) listRefused(t *task, from uint64) {
	page := &api.RefusedPage{}
	o.load(func(store state.Reader) error {
		kept, err := readPrivate(store, o.shard, followup.StateKey(), followup.ReadState)
		for position, size := max(from, kept.Cleared+1), 0; err == nil && position <= kept.Refused; position++ {
			if len(page.Refused) == api.DefaultPageEvents || size >= api.MaxPageSize {
				page.Next = position
				break
			}
			var refused *api.RefusedFollowUp
			refused, err = readPrivate(store, o.shard, followup.RefusedKey(position), followup.ReadRefused)
			// It may have been cleared since the state was read.
			if refused.GetPosition() == position {
				page.Refused, size = append(page.Refused, refused), size+refused.SizeVT()
			}
		}
		return err
	}, func() { o.reply(t, &api.Response{Response: &api.Response_Refused{Refused: page}}) })
}
