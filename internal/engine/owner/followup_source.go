package owner

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// sweepSlotsPeriod is about how long an acknowledged follow-up stays in a slot that is not used again.
const sweepSlotsPeriod = 5 * time.Second

// mayQueue reports whether a fresh write's follow-ups can be queued now. If not, the task waits or is answered.
func (o *Owner) mayQueue(t *task, then [][]byte) bool {
	if !o.awaitFollowUps(t) {
		return false
	}
	for _, f := range then {
		if target := o.targetOf(f); !o.followUps.queue.HasRoom(target) {
			o.answer(t, api.Refusal(api.Cause_QUEUE_FULL, fmt.Sprintf("too many follow-ups are waiting for shard %d", target)))
			return false
		}
	}
	return true
}

func (o *Owner) targetOf(followUp []byte) uint32 {
	return api.ShardOf(codec.ViewString(api.FollowUpKey(followUp)), o.env.Shards)
}

// queueFollowUps puts those of a write that applies into the open entry.
func (o *Owner) queueFollowUps(write *call.Brief, then [][]byte) {
	queue, open := o.followUps.queue, o.open()
	slots := queue.Slots()
	for _, f := range then {
		target, data := o.targetOf(f), api.EncodeQueued(write.Client(), write.Seq, f)
		item := queue.Add(target, data, open.times.Time, o.applied.Term)
		slot := followup.Slot{Number: item.Number, Term: item.Term, Target: target, Data: data}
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
		o.followUps.queue.Send()
	}
}

// source is an owner as the host of its queue.
type source Owner

func (s *source) LogReceipt(target uint32, receipt followup.Receipt) {
	(*Owner)(s).logPrivate(followup.ReceiptKey(target), receipt.Append(s.env.privateHead))
}

func (s *source) LoadReceipt(target uint32) {
	o := (*Owner)(s)
	var receipt followup.Receipt
	o.load(func(store state.Reader) (err error) {
		receipt, err = readPrivate(store, o.shard, followup.ReceiptKey(target), followup.ReadReceipt)
		return err
	}, func() {
		o.followUps.queue.Resume(target, receipt)
		o.sendFollowUps()
	})
}

// Deliver first reads the follow-ups that are not in memory. Their slots cannot change until they are acknowledged.
func (s *source) Deliver(target uint32, after followup.Mark, items []followup.Item) {
	// Most deliveries have one follow-up, and take one allocation.
	space := &struct {
		api.Delivery
		after        api.DeliveryMark
		number, term [1]uint64
		followUp     [1][]byte
	}{}
	o, d := (*Owner)(s), &space.Delivery
	d.Source, d.Target, d.Term, d.After = o.shard, target, o.applied.Term, after.Fill(&space.after)
	d.Numbers, d.Terms, d.FollowUps = space.number[:0], space.term[:0], space.followUp[:0]
	var missing []uint32
	for _, item := range items {
		d.Numbers, d.Terms, d.FollowUps = append(d.Numbers, item.Number), append(d.Terms, item.Term), append(d.FollowUps, item.Data)
		if item.Data == nil {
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

// Delivered takes the response to one of the owner's deliveries. It reports whether it may have logged or answered anything.
func (o *Owner) Delivered(d *api.Delivery, response *api.Response) (acted bool) {
	if o.resigned {
		return false
	}
	f, done := o.followUps, response.GetDelivered()
	mark, reconciling := followup.MarkOf(done.GetMark()), len(f.reconciling) > 0
	o.notBefore = max(o.notBefore, done.GetTime())
	switch {
	case done == nil:
		f.queue.Failed(d.Target)
		o.stopReconciling(d.Target, response.GetAnswer())
	case mark.Term > o.applied.Term:
		// Another owner has taken over. What this one logged on that could not commit, but a recovery could revive it.
		f.queue.Failed(d.Target)
	case f.queue.Acknowledged(d.Target, mark):
		o.sendFollowUps()
		o.answerReconciled()
	default:
		o.listForeign(d, mark)
		return true
	}
	return reconciling
}

// tendQueue sends again what has failed, and now and then blanks the spent slots.
func (o *Owner) tendQueue() {
	f := o.followUps
	if o.pending.applied >= f.listedBy {
		f.queue.Retry()
	}
	f.reconciling = slices.DeleteFunc(f.reconciling, (*task).answered)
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
