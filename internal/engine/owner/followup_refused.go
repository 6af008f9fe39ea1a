package owner

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// refusedList is a shard's list of the follow-ups that could not apply, or that a forced recovery has cost.
type refusedList struct {
	owner *Owner
	// It has the positions above cleared, up to last.
	cleared, last uint64
	// spill is followup.State's.
	spill uint64
}

func (l *refusedList) len() int { return int(l.last - l.cleared) }

func refusedOf(encoded []byte, reason string) *api.RefusedFollowUp {
	var queued api.QueuedFollowUp
	_ = queued.UnmarshalVT(encoded) // This shard has encoded it, or checked it.
	return &api.RefusedFollowUp{Reason: reason, Client: queued.Client, Seq: queued.Seq, FollowUp: queued.FollowUp, Part: queued.Lock != nil}
}

func (l *refusedList) ringIsFull() bool {
	return l.owner.env.Limits.Reached(limit.RefusedFollowUps, l.len())
}

// isFull is hardly ever true, as the list spills. A follow-up that waited for room would hold up all
// behind it, and any client can make such. It takes no more of the disk here than if it had applied.
func (l *refusedList) isFull() bool {
	return l.spill != 0 && l.last+1-l.spill >= followup.MaxSpilled
}

func (l *refusedList) fullAnswer() *api.Answer {
	reason := fmt.Sprintf("shard %d's list of refused follow-ups is full: see `waybill refused`", l.owner.shard)
	return api.Refusal(api.Cause_QUEUE_FULL, reason)
}

// add lists one more. The caller must log the state in the same entry.
func (l *refusedList) add(refused *api.RefusedFollowUp) {
	o := l.owner
	if l.spill == 0 && l.ringIsFull() {
		l.spill = l.last + 1
	}
	l.last++
	refused.Position, refused.Time = l.last, o.times().Time
	o.logPrivate(followup.RefusedKey(refused.Position, l.spill), followup.AppendRefused(o.env.privateHead, refused))
}

// clear drops the list up to a position. To do so twice is harmless, as positions are not used again.
func (l *refusedList) clear(t *task, through uint64) {
	o := l.owner
	for through = min(through, l.last); l.cleared < through; {
		if !o.HasRoom() {
			o.awaitRoom(t)
			return
		}
		o.inOneEntry(func() {
			for range min(through-l.cleared, slotsAtOnce) {
				l.cleared++
				o.logBlank(followup.RefusedKey(l.cleared, l.spill))
			}
			if l.len() == 0 {
				l.spill = 0
			}
			o.logFollowUpState()
		})
	}
	o.replyOnCommit(t, &api.Response{Response: &api.Response_Refused{Refused: &api.RefusedPage{}}})
}

// listRefused serves a confirmed read of the list.
func (o *Owner) listRefused(t *task, request *api.RefusedRequest) {
	page, from, gone := &api.RefusedPage{Used: o.followUps != nil}, request.GetFrom(), slices.Clone(request.GetGone())
	o.load(func(store state.Reader) error {
		if len(gone) > 0 {
			return addOrphans(page, store, o.shard, gone)
		}
		kept, err := readPrivate(store, o.shard, followup.StateKey(), followup.ReadState)
		for position, size := max(from, kept.Cleared+1), 0; err == nil && position <= kept.Refused; position++ {
			if len(page.Refused) == api.DefaultPageEvents || size >= api.MaxPageSize {
				page.Next = position
				break
			}
			var refused *api.RefusedFollowUp
			refused, err = readPrivate(store, o.shard, followup.RefusedKey(position, kept.Spill), followup.ReadRefused)
			// It may have been cleared since the state was read.
			if refused.GetPosition() == position {
				page.Refused, size = append(page.Refused, refused), size+refused.SizeVT()
			}
		}
		return err
	}, func() { o.reply(t, &api.Response{Response: &api.Response_Refused{Refused: page}}) })
}

// addOrphans describes all that a target has done for sources that are gone. That is not logged, as their disks may yet turn up.
func addOrphans(page *api.RefusedPage, store state.Reader, target uint32, gone []uint32) error {
	var lines []uint32
	for _, source := range gone {
		lines = append(lines, source, source|followup.Ends)
	}
	for _, line := range lines {
		mark, err := readPrivate(store, target, followup.MarkKey(line), followup.ReadMark)
		if err != nil {
			return err
		}
		if mark.Number != 0 {
			between := &api.Delivery{Source: followup.ShardOf(line), Target: target, Ends: line&followup.Ends != 0}
			page.Refused = append(page.Refused, &api.RefusedFollowUp{
				Time: mark.Number, Gap: followup.Mark{}.Gap(mark, between),
				Reason: "these follow-ups were done, and the shard of their writes has no replica left",
			})
		}
	}
	return nil
}
