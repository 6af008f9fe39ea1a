package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// target is the part of an owner that applies the follow-ups which are delivered to it.
type target struct {
	owner   *Owner
	refused *refusedList
	// marks has those that have been read or written, by source. If allMarks is set, there are no others.
	marks    map[uint32]followup.Mark
	allMarks bool
}

// take goes as far as it can now. Whatever the task then waits for, it comes back here and starts from the mark.
func (tg *target) take(t *task, d *api.Delivery) {
	o, line := tg.owner, followup.LineFrom(d)
	if !tg.awaitMark(t, line) {
		return
	}
	after := followup.MarkOf(d.After)
	o.notBefore = max(o.notBefore, after.Number)
	if n := len(d.Numbers); n > 0 {
		o.notBefore = max(o.notBefore, d.Numbers[n-1])
	}
	o.inOneEntry(func() {
		before := tg.marks[line]
		mark, finished := tg.advanceMark(t, d, before)
		if mark != before {
			tg.marks[line] = mark
			o.logPrivate(followup.MarkKey(line), mark.Append(o.env.privateHead))
		}
		if finished {
			if o.parts != nil {
				o.parts.locks.unreserve(t)
			}
			// Even a copy waits for a commit, as the mark may be in a pending entry.
			o.replyOnCommit(t, delivered(mark, o.open().times.Time))
		}
	})
}

func delivered(mark followup.Mark, time uint64) *api.Response {
	space := &struct {
		api.Response
		body api.Response_Delivered
		done api.Delivered
		mark api.DeliveryMark
	}{}
	space.done.Mark, space.done.Time = mark.Fill(&space.mark), time
	space.Response.Response, space.body.Delivered = &space.body, &space.done
	return &space.Response
}

// advanceMark does those of a delivery that follow the mark. If it does not finish, the task waits or is answered.
func (tg *target) advanceMark(t *task, d *api.Delivery, mark followup.Mark) (_ followup.Mark, finished bool) {
	theirs := followup.MarkOf(d.After)
	if theirs.Number > mark.Number {
		if !tg.listMissing(t, mark.Gap(theirs, d)) {
			return mark, false
		}
		mark = theirs
	}
	for i, number := range d.Numbers {
		isNext := theirs == mark
		if theirs = theirs.Next(number, d.Terms[i]); !isNext {
			continue
		}
		if !tg.takeFollowUp(t, followup.LineFrom(d), number, d.FollowUps[i:]) {
			return mark, false
		}
		mark = theirs
	}
	return mark, true
}

// awaitMark reports whether a source's mark is known. If not, t is decided again when it is.
func (tg *target) awaitMark(t *task, source uint32) (known bool) {
	o := tg.owner
	if _, known := tg.marks[source]; known || tg.allMarks {
		return true
	}
	var mark followup.Mark
	o.load(func(store state.Reader) (err error) {
		mark, err = readPrivate(store, o.shard, followup.MarkKey(source), followup.ReadMark)
		return err
	}, func() {
		// Another delivery may have read it, and gone on.
		if _, known := tg.marks[source]; !known {
			tg.marks[source] = mark
		}
		o.decide(t)
	})
	return false
}

// takeFollowUp logs the effect of the first of these, or its refusal. If it cannot, the task waits or is answered.
func (tg *target) takeFollowUp(t *task, source uint32, number uint64, encoded [][]byte) (done bool) {
	if source&followup.Ends != 0 {
		return tg.takeEnd(t, source, encoded[0])
	}
	o := tg.owner
	var queued api.Plain
	if !tg.decode(encoded[0], &queued) {
		o.answer(t, api.Refusal(api.Cause_MALFORMED, "the delivery has a follow-up that is not valid for this shard"))
		return false
	}
	if !o.hasRoomFor(queued.Client) {
		o.awaitRoom(t)
		return false
	}
	head, ok := o.head(codec.ViewString(queued.Key))
	if o.parts != nil && o.parts.deferred.concerns(head.id.Hash) {
		return o.parts.deferred.add(t, source, number, encoded[0], &queued, head.id.Hash)
	}
	if o.meetsLock(t, head.id) {
		tg.reserveForDelivery(t, encoded)
		return false
	}
	if !ok {
		tg.loadHeads(head, t, encoded[1:])
		return false
	}
	if err := tg.apply(&queued, head); err != nil {
		return tg.refuseNoted(t, source, encoded[0], queued.Client, queued.Seq, err)
	}
	o.noteFollowUp(source, queued.Client, queued.Seq)
	return true
}

// apply logs the effect of the follow-up that was last decoded, or returns why it has none.
func (tg *target) apply(queued *api.Plain, head *head) error {
	o := tg.owner
	o.eraseIfExpired(head)
	effect, err := o.env.evaluator.Evaluate(head.latest, o.env.packedOps, o.times(), o.applied.Lineage)
	if err != nil {
		return err
	}
	w := tg.applyEffect(queued.Client, queued.Seq, head, effect)
	o.add(&w)
	o.env.Stats.FollowUpsApplied++
	return nil
}

// applyEffect gives a head the effect of the operations in Env.packedOps, under the id of a write in another record. It returns what to log.
func (tg *target) applyEffect(client []byte, seq uint64, head *head, effect *record.Effect) entry.Write {
	o := tg.owner
	w := entry.Write{Client: client, Seq: seq}
	if len(effect.Patch) > 0 {
		o.change(head, effect, &w)
	} else if len(head.latest) > 0 {
		o.erase(head, effect, nil)
	} else {
		o.noteEnds(head, effect)
	}
	o.env.evaluator.LogChange(&w, head.key, o.env.packedOps)
	return w
}

// refuseNoted is refuse, with the note that a look-up of the write's id needs.
func (tg *target) refuseNoted(t *task, source uint32, encoded, client []byte, seq uint64, err error) (done bool) {
	if done = tg.refuse(t, encoded, err); done {
		tg.owner.noteFollowUp(source, client, seq)
	}
	return done
}

// decode gives queued the id and the key, and leaves the operations in Env.packedOps. It
// returns false for one that no source could have sent here, as nothing that a node sends may stop another.
func (tg *target) decode(encoded []byte, queued *api.Plain) (good bool) {
	o := tg.owner
	if good = queued.BeginQueued(encoded); good {
		o.env.packedOps, good = operation.PackPlain(o.env.packedOps[:0], queued, new(operation.Kinds))
	}
	if !good {
		var whole api.QueuedFollowUp
		if api.ScreenWhole(encoded, whole.ProtoReflect().Descriptor()) != nil || whole.UnmarshalVT(encoded) != nil || whole.Check() != nil {
			return false
		}
		queued.Client, queued.Seq, queued.Key = codec.View(whole.Client), whole.Seq, codec.View(whole.FollowUp.Key)
		o.env.packedOps = operation.Pack(o.env.packedOps[:0], whole.FollowUp.Ops...)
	}
	return api.ShardOf(codec.ViewString(queued.Key), o.env.Shards) == o.shard
}

// loadHeads makes t wait for one head, and has those of the later follow-ups read meanwhile.
func (tg *target) loadHeads(h *head, t *task, later [][]byte) {
	o := tg.owner
	_, begun := o.loading[h.id]
	o.loadHead(h, t)
	if begun {
		return
	}
	for _, encoded := range later {
		if queued := new(api.Plain); tg.decode(encoded, queued) {
			o.prefetchHead(codec.ViewString(queued.Key))
		}
	}
}

// refuse lists a follow-up that cannot apply. If the list is full it stays with its source, and the task is answered.
func (tg *target) refuse(t *task, encoded []byte, why error) (done bool) {
	if tg.refused.isFull() {
		tg.owner.answer(t, tg.refused.fullAnswer())
		return false
	}
	tg.refused.add(refusedOf(encoded, why.Error()))
	tg.owner.logFollowUpState()
	return true
}
