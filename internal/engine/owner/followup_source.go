package owner

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// sweepSlotsPeriod is about how long an acknowledged follow-up stays in a slot that is not used again.
const sweepSlotsPeriod = 5 * time.Second

// source is the part of an owner that queues follow-ups and delivers them. It is its queue's host.
type source struct {
	owner   *Owner
	refused *refusedList
	// queue is nil until the slots have been read.
	queue   *followup.Queue
	sweepAt time.Duration
	// sweptAt is when a sweep last left no spent slot, and sweptBy the number of the entry that has the last sweep.
	sweptAt time.Duration
	sweptBy uint64
	// reconciling has the tasks that wait for targets to agree.
	reconciling []*task
	// awaiting has the questions of parts_trails.go.
	awaiting []*task
	// Nothing is sent again until the entry with this number is applied.
	listedBy uint64
	// orphaned is as in followup.State. The targets below agreed have been reconciled since tracing was set: see trace.go.
	orphaned uint64
	agreed   uint32
	tracing  bool
	// These are for orphans.go. The first two are as in followup.State.
	orphansBelow uint64
	orphanedIn   []uint32
	inquiries    map[*api.WriteID]*inquiry
}

// mayQueue reports whether a fresh write's follow-ups can be queued now. If not, the task is answered.
func (s *source) mayQueue(t *task, then [][]byte) bool {
	write := t.call.Brief()
	target, full := s.fullFor(write, then)
	// Only tokens bound the number of names, and so of their places.
	if !full || t.call.Sender != 0 && s.queue.HasPlace(call.SenderOfClient(write.Client())) {
		return true
	}
	s.owner.answer(t, api.Refusal(api.Cause_QUEUE_FULL, fmt.Sprintf("too many follow-ups are waiting for shard %d", target)))
	return false
}

// fullFor returns a target of the write's for which the queue has no room, if there is one.
func (s *source) fullFor(write *call.Brief, then [][]byte) (target uint32, full bool) {
	sender, size := call.SenderOfClient(write.Client()), 0
	for _, f := range then {
		size += len(f)
		if target := s.targetOf(f); !s.queue.HasRoom(target, sender, size) {
			return target, true
		}
	}
	return 0, false
}

func (s *source) targetOf(followUp []byte) uint32 {
	return api.ShardOfHash(keyHashOf(followUp), s.owner.env.Shards)
}

// keyHashOf takes an encoded api.FollowUp.
func keyHashOf(followUp []byte) uint64 {
	return api.HashOf(codec.ViewString(api.FollowUpKey(followUp)))
}

// add puts the follow-ups of a write that applies into the open entry.
func (s *source) add(write *call.Brief, then [][]byte) {
	slots := s.queue.Slots()
	_, full := s.fullFor(write, then)
	for _, f := range then {
		var pair uint64
		if s.owner.env.Formats.Uses(cluster.Format10) {
			pair = followup.PairOf(write.KeyID.Hash, keyHashOf(f))
		}
		s.enqueue(s.targetOf(f), api.EncodeQueued(write.Client(), write.Seq, f), pair, full)
		s.owner.env.Stats.FollowUpsQueued++
	}
	s.logSlotsAbove(slots)
}

// enqueue puts an encoded api.QueuedFollowUp into a line and into the open entry, and returns its number. LogSlotsAbove must follow.
func (s *source) enqueue(line uint32, data []byte, pair uint64, apart bool) (number uint64) {
	o, open := s.owner, s.owner.open()
	item := s.queue.Add(line, data, open.times.Time, o.applied.Term, pair, apart)
	slot := followup.Slot{Number: item.Number, Term: item.Term, Target: line, Data: data, Pair: pair}
	o.logPrivate(followup.SlotKey(item.Slot), slot.Append(o.env.privateHead))
	open.queued = item.Number
	return item.Number
}

// logSlotsAbove logs the state, if the queue no longer has the given number of slots.
func (s *source) logSlotsAbove(slots uint32) {
	if s.queue.Slots() != slots {
		s.owner.logFollowUpState()
	}
}

func (s *source) send() {
	if s.owner.Serves() {
		s.queue.Send()
	}
}

func (s *source) LogReceipt(target uint32, receipt followup.Receipt) {
	s.owner.logPrivate(followup.ReceiptKey(target), receipt.Append(s.owner.env.privateHead))
}

func (s *source) LoadReceipt(target uint32) {
	o := s.owner
	var receipt followup.Receipt
	o.load(func(store state.Reader) (err error) {
		receipt, err = readPrivate(store, o.shard, followup.ReceiptKey(target), followup.ReadReceipt)
		return err
	}, func() {
		s.queue.Resume(target, receipt)
		s.send()
		s.advanceEnds(target)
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
	o, d := s.owner, followup.Address(&space.Delivery, target)
	d.Source, d.Term, d.After = o.shard, o.applied.Term, after.Fill(&space.after)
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
	switch {
	case o.resigned:
		return false
	case d.Prepare != nil:
		o.parts.home.takeVote(d, response)
	case d.Ask != nil:
		o.parts.locks.asked(d, response)
	case d.Awaited != nil:
		o.parts.trails.asked(d, response.GetDelivered())
	default:
		return o.followUps.source.delivered(d, response)
	}
	return true
}

func (s *source) delivered(d *api.Delivery, response *api.Response) (acted bool) {
	o := s.owner
	done := response.GetDelivered()
	if d.Sought != nil {
		s.takeSign(d.Sought, done)
		return true
	}
	mark, line, reconciling := followup.MarkOf(done.GetMark()), followup.LineTo(d), len(s.reconciling)+len(s.awaiting) > 0
	if d.Ends {
		o.endedAt = max(o.endedAt, done.GetTime())
	}
	o.notBefore = max(o.notBefore, done.GetTime())
	switch {
	case done == nil:
		s.queue.Failed(line)
		s.stopReconciling(d.Target, response.GetAnswer())
	case mark.Term > o.applied.Term:
		// Another owner has taken over. What this one logged on that could not commit, but a recovery could revive it.
		s.queue.Failed(line)
	case s.queue.Acknowledged(line, mark):
		s.send()
		s.advanceEnds(line)
		s.answerReconciled()
	default:
		s.listForeign(d, mark)
		return true
	}
	return reconciling || d.Ends
}

// advanceEnds follows any word that some of a line are done.
func (s *source) advanceEnds(line uint32) {
	if parts := s.owner.parts; parts != nil && line&followup.Ends != 0 {
		parts.ends.advance(line)
	} else {
		s.answerAwaited()
	}
}

// tick sends again what has failed, and now and then blanks the spent slots.
func (s *source) tick() {
	o := s.owner
	if o.pending.applied >= s.listedBy {
		s.queue.Retry()
	}
	s.reconciling = slices.DeleteFunc(s.reconciling, (*task).answered)
	s.answerAwaited()
	s.send()
	if s.queue.Spent() == 0 || o.env.Now.Mono < s.sweepAt || o.env.Congested || !o.HasRoom() {
		return
	}
	o.inOneEntry(func() {
		for _, slot := range s.queue.Sweep(slotsAtOnce) {
			o.logBlank(followup.SlotKey(slot))
		}
		o.logFollowUpState()
		s.sweptBy = o.open().number
	})
	if s.queue.Spent() == 0 {
		s.sweptAt, s.sweepAt = o.env.Now.Mono, o.env.Now.Mono+sweepSlotsPeriod
	}
}

// SweptSince reports whether the applied slots have no follow-up that was acknowledged before a moment. If not, the next tick sweeps them.
func (o *Owner) SweptSince(moment time.Duration) bool {
	if o.followUps == nil || !o.followUps.known() {
		return true
	}
	s := &o.followUps.source
	if s.queue.Spent() > 0 && s.sweptAt < moment {
		s.sweepAt = 0
		return false
	}
	return o.pending.applied >= s.sweptBy
}
