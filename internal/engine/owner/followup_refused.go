package owner

import (
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// refuseFollowUp lists a follow-up that cannot apply. If the list is full it stays with its source, and the task is answered.
func (o *Owner) refuseFollowUp(t *task, encoded []byte, why error) (done bool) {
	if o.listIsFull() {
		o.answer(t, o.fullList())
		return false
	}
	o.list(refusedOf(encoded, why.Error()))
	o.logFollowUpState()
	return true
}

func refusedOf(encoded []byte, reason string) *api.RefusedFollowUp {
	var queued api.QueuedFollowUp
	_ = queued.UnmarshalVT(encoded) // This shard has encoded it, or checked it.
	return &api.RefusedFollowUp{Reason: reason, Client: queued.Client, Seq: queued.Seq, FollowUp: queued.FollowUp}
}

func (o *Owner) listIsFull() bool {
	return o.env.Limits.Reached(limit.RefusedFollowUps, o.followUps.state().Listed())
}

func (o *Owner) fullList() *api.Answer {
	return api.Refusal(api.Cause_QUEUE_FULL, fmt.Sprintf("shard %d's list of refused follow-ups is full: see `waybill refused`", o.shard))
}

// list adds to the list. The caller must log the state in the same entry.
func (o *Owner) list(refused *api.RefusedFollowUp) {
	o.followUps.refused++
	refused.Position, refused.Time = o.followUps.refused, o.times().Time
	o.logPrivate(followup.RefusedKey(refused.Position), followup.AppendRefused(o.env.privateHead, refused))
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
	page := &api.RefusedPage{Used: o.followUps != nil}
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
