package owner

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A lock stays for as long as its home is away. A follow-up that waited for it in its line would hold up all behind it. So from
// format 10 on, the target takes such a follow-up and keeps it behind the lock. Those for one record apply once that is free,
// in the order in which they came. Until then, any later follow-up for the record joins them.

// deferredOverhead is what one counts for besides its bytes.
const deferredOverhead = 64

// deferrals has a shard's deferred follow-ups.
type deferrals struct {
	owner *Owner
	slots slots
	// byRecord has them by the hashes of their keys.
	byRecord      map[uint64]*deferredList
	count, weight int
}

type deferredList struct {
	keyHash uint64
	items   []deferred
	weight  int
	// waits is set while a task of the list's own waits for room or for a head.
	waits bool
}

type deferred struct {
	*lock.Deferred
	slot int
}

// start takes the slots that a new owner has found.
func (ds *deferrals) start(found []*lock.Deferred) {
	ds.slots = slotsOf(found)
	for slot, d := range found {
		if d != nil {
			ds.place(api.HashOf(refusedOf(d.Data, "").FollowUp.GetKey()), deferred{d, slot})
		}
	}
}

func (ds *deferrals) place(keyHash uint64, d deferred) {
	list := ds.byRecord[keyHash]
	if list == nil {
		list = &deferredList{keyHash: keyHash}
		ds.byRecord[keyHash] = list
	}
	at, _ := slices.BinarySearchFunc(list.items, d.Place, func(other deferred, place int) int { return cmp.Compare(other.Place, place) })
	list.items = slices.Insert(list.items, at, d)
	ds.charge(list, d, 1)
}

// charge counts one, or with a sign of -1 takes that back.
func (ds *deferrals) charge(list *deferredList, d deferred, sign int) {
	weight := sign * (len(d.Data) + deferredOverhead)
	list.weight, ds.weight, ds.count = list.weight+weight, ds.weight+weight, ds.count+sign
}

// oldest returns the lowest number, or 0.
func (ds *deferrals) oldest() (number uint64) {
	for _, list := range ds.byRecord {
		for _, d := range list.items {
			if number == 0 || d.Number != 0 && d.Number < number {
				number = d.Number
			}
		}
	}
	return number
}

// concerns reports whether a follow-up for a record must be deferred. It does not wait even for a new lock,
// as the write that has the lock may itself be waiting for this line: see parts_trails.go.
func (ds *deferrals) concerns(keyHash uint64) bool {
	o := ds.owner
	return ds.byRecord[keyHash] != nil || o.parts.locks.on(keyHash) != nil && o.env.Formats.Uses(cluster.Format10)
}

// add defers one in the open entry. Each record may have as much room as is still free. If there is none, the task waits or is answered.
func (ds *deferrals) add(t *task, source uint32, number uint64, encoded []byte, queued *api.Plain, keyHash uint64) (done bool) {
	o, place, weight := ds.owner, 0, 0
	if list := ds.byRecord[keyHash]; list != nil {
		place, weight = list.items[len(list.items)-1].Place+1, list.weight
	}
	if o.env.Limits.Reached(limit.QueueMemory, ds.weight+weight) {
		if held := o.parts.locks.on(keyHash); held != nil {
			o.parts.locks.awaitEnd(t, held)
		} else {
			o.answer(t, lockedAnswer("too many follow-ups are waiting for locks"))
		}
		return false
	}
	o.noteFollowUp(source, queued.Client, queued.Seq)
	d := deferred{&lock.Deferred{Place: place, Source: source, Number: number, Data: bytes.Clone(encoded)}, o.parts.takeSlot(&ds.slots)}
	ds.place(keyHash, d)
	o.logPrivate(followup.DeferredKey(d.slot), d.Append(o.env.privateHead))
	return true
}

// applyTo does those for a record as far as it can now.
func (ds *deferrals) applyTo(keyHash uint64) {
	o, tg, list := ds.owner, &ds.owner.followUps.target, ds.byRecord[keyHash]
	for list != nil && !list.waits && len(list.items) > 0 && o.parts.locks.on(keyHash) == nil && o.Serves() && !tg.refused.isFull() {
		var queued api.Plain
		d := list.items[0]
		tg.decode(d.Data, &queued)
		if !o.hasRoomFor(queued.Client) {
			o.awaitRoom(list.task())
			return
		}
		h, ok := o.head(codec.ViewString(queued.Key))
		if !ok {
			o.loadHead(h, list.task())
			return
		}
		o.inOneEntry(func() {
			if err := tg.apply(&queued, h); err != nil {
				tg.refused.add(refusedOf(d.Data, err.Error()))
				o.logFollowUpState()
			}
			o.noteID(d.Source, queued.Client, queued.Seq)
			o.parts.freeSlot(&ds.slots, d.slot, followup.DeferredKey(d.slot))
		})
		ds.charge(list, d, -1)
		if list.items = list.items[1:]; len(list.items) == 0 {
			delete(ds.byRecord, keyHash)
		}
	}
}

// task returns one that stands for the list while that waits. Nobody has made its call, so it is never answered.
func (list *deferredList) task() *task {
	list.waits = true
	return &task{call: call.New(&api.Request{Request: &api.Request_Delivery{Delivery: &api.Delivery{}}}, nil), deferred: list}
}

func (ds *deferrals) resume(list *deferredList) {
	list.waits = false
	ds.applyTo(list.keyHash)
}

// tick takes up those that an earlier owner has left.
func (ds *deferrals) tick() {
	for _, keyHash := range slices.Sorted(maps.Keys(ds.byRecord)) {
		ds.applyTo(keyHash)
	}
}
