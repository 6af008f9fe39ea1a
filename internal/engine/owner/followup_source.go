package owner

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// sweepSlotsPeriod is about how long an acknowledged follow-up stays in a slot that is not used again.
const sweepSlotsPeriod = 5 * time.Second

// mayQueue reports whether a fresh write's follow-ups can be queued now. If not, the task waits or is answered.
func (o *Owner) mayQueue(t *task, then []*api.FollowUp) bool {
	if !o.awaitFollowUps(t) {
		return false
	}
	for _, f := range then {
		if target := api.ShardOf(f.Key, o.env.Shards); !o.followUps.queue.HasRoom(target) {
			o.answer(t, api.Refusal(api.Cause_QUEUE_FULL, fmt.Sprintf("too many follow-ups are waiting for shard %d", target)))
			return false
		}
	}
	return true
}

// queueFollowUps puts those of a write that applies into the open entry.
func (o *Owner) queueFollowUps(write *api.WriteRequest) {
	queue, open := o.followUps.queue, o.open()
	slots := queue.Slots()
	for _, f := range write.Then {
		target := api.ShardOf(f.Key, o.env.Shards)
		data := api.AppendMessage(nil, &api.QueuedFollowUp{Client: write.Client, Seq: write.Seq, FollowUp: f})
		item := queue.Add(target, data, open.times.Time)
		slot := followup.Slot{Number: item.Number, Target: target, Data: data}
		o.logPrivate(followup.SlotKey(item.Slot), slot.Append(o.env.privateHead))
		open.queued = item.Number
		o.env.Stats.FollowUpsQueued++
	}
	if queue.Slots() != slots {
		o.logFollowUpState()
	}
}

func (o *Owner) sendFollowUps() {
	if o.Serves() {
		o.followUps.queue.Send(o.sendDelivery)
	}
}

// sendDelivery first reads the follow-ups that are not in memory. Their slots cannot change until they are acknowledged.
func (o *Owner) sendDelivery(target uint32, items []followup.Item) {
	d := &api.Delivery{Source: o.shard, Target: target, Numbers: make([]uint64, len(items)), FollowUps: make([][]byte, len(items))}
	var missing []uint32
	for i, item := range items {
		if d.Numbers[i], d.FollowUps[i] = item.Number, item.Data; item.Data == nil {
			missing = append(missing, item.Slot)
		}
	}
	if len(missing) == 0 {
		o.env.Deliver(d, o)
		return
	}
	o.load(func(store state.Reader) error { return fillDelivery(store, d, missing) }, func() { o.env.Deliver(d, o) })
}

// fillDelivery reads what d lacks from these slots. They hold something else only if another owner has taken over.
func fillDelivery(store state.Reader, d *api.Delivery, slots []uint32) error {
	for i := range d.FollowUps {
		if d.FollowUps[i] != nil {
			continue
		}
		slot, err := readPrivate(store, d.Source, followup.SlotKey(slots[0]), followup.ReadSlot)
		if err != nil {
			return err
		}
		d.FollowUps[i], slots = slot.Data, slots[1:]
	}
	return nil
}

// Delivered takes the response to one of the owner's deliveries.
func (o *Owner) Delivered(d *api.Delivery, response *api.Response) {
	if o.resigned {
		return
	}
	done := response.GetDelivered()
	if done.GetThrough() < d.Numbers[0] {
		o.followUps.queue.Failed(d.Target)
		return
	}
	o.notBefore = max(o.notBefore, done.Time)
	o.followUps.queue.Acknowledged(d.Target, done.Through)
	o.sendFollowUps()
}

// tendQueue sends again what has failed, and now and then blanks the spent slots.
func (o *Owner) tendQueue() {
	f := o.followUps
	f.queue.Retry()
	o.sendFollowUps()
	if f.queue.Spent() == 0 || o.env.Now.Mono < f.sweepAt || o.env.Congested || !o.HasRoom() {
		return
	}
	o.inOneEntry(func() {
		for _, slot := range f.queue.Sweep(slotsAtOnce) {
			o.logBlank(followup.SlotKey(slot))
		}
		o.logFollowUpState()
	})
	if f.queue.Spent() == 0 {
		f.sweepAt = o.env.Now.Mono + sweepSlotsPeriod
	}
}
