package owner

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

// A lock stays for as long as its home is away. A follow-up that waited for it in its line would hold up all behind it. So from
// format 10 on, the target takes such a follow-up and keeps it behind the lock. Those for one record apply in the entry that
// ends its lock, in the order in which they came. None can be passed, since they exist only while their record is locked.

// deferredOverhead is what one counts for besides its bytes.
const deferredOverhead = 64

// deferrals is a shard's account of those follow-ups.
type deferrals struct {
	slots  slots
	count  int
	weight int
}

type deferred struct {
	*lock.Deferred
	slot int
}

// deferredList has those behind one lock. They all have one key, although others may have the same hash.
type deferredList struct {
	key    string
	items  []deferred
	weight int
}

// startDeferred takes the slots that a new owner has found, after the locks.
func (p *parts) startDeferred(found []*lock.Deferred) {
	p.deferred.slots = slotsOf(found)
	for slot, d := range found {
		if d != nil {
			key := refusedOf(d.Data, "").FollowUp.GetKey()
			p.keepBehind(p.locks.on(api.HashOf(key)), key, deferred{d, slot})
		}
	}
}

func (p *parts) keepBehind(held *heldLock, key string, d deferred) {
	list, weight := &held.deferred, len(d.Data)+deferredOverhead
	at, _ := slices.BinarySearchFunc(list.items, d.Place, func(other deferred, place int) int { return cmp.Compare(other.Place, place) })
	list.key, list.items, list.weight = key, slices.Insert(list.items, at, d), list.weight+weight
	p.deferred.count, p.deferred.weight = p.deferred.count+1, p.deferred.weight+weight
}

// defers reports whether a follow-up's record has a lock that has lasted, and the follow-up is now behind it in the open entry.
// Each record may have as much room as is still free.
func (tg *target) defers(source uint32, encoded []byte, queued *api.Plain, keyHash uint64) bool {
	o, p := tg.owner, tg.owner.parts
	held := p.locks.on(keyHash)
	if held == nil || !o.env.Formats.Uses(cluster.Format10) || !o.isOverdue(held.since) {
		return false
	}
	list := &held.deferred
	if len(list.items) > 0 && list.key != codec.ViewString(queued.Key) || o.env.Limits.Reached(limit.QueueMemory, p.deferred.weight+list.weight) {
		return false
	}
	o.noteFollowUp(source, queued.Client, queued.Seq)
	d := deferred{&lock.Deferred{Place: len(list.items), Source: source, Data: bytes.Clone(encoded)}, p.takeSlot(&p.deferred.slots)}
	p.keepBehind(held, string(queued.Key), d)
	o.logPrivate(followup.DeferredKey(d.slot), d.Append(o.env.privateHead))
	return true
}

// awaitDeferred returns the head that the follow-ups behind a lock are for. If that takes a read, or they could
// not be listed as refused, the task waits or is answered.
func (tg *target) awaitDeferred(t *task, held *heldLock) (before head, ready bool) {
	if len(held.deferred.items) == 0 {
		return before, true
	}
	h, ok := tg.owner.head(held.deferred.key)
	switch {
	case !ok:
		tg.owner.loadHead(h, t)
	case tg.refused.isFull():
		tg.owner.answer(t, tg.refused.fullAnswer())
	default:
		before = *h
		before.latest = bytes.Clone(h.latest)
		return before, true
	}
	return before, false
}

// applyDeferred follows the end of a lock, in the same entry.
func (tg *target) applyDeferred(held *heldLock, before head) {
	o, p := tg.owner, tg.owner.parts
	for _, d := range held.deferred.items {
		p.freeSlot(&p.deferred.slots, d.slot, followup.DeferredKey(d.slot))
		h, ok := o.head(held.deferred.key)
		if !ok {
			h = &before // The owner keeps any head that a pending entry has changed.
		}
		var queued api.Plain
		tg.decode(d.Data, &queued)
		o.noteID(d.Source, queued.Client, queued.Seq)
		if err := tg.apply(&queued, h); err != nil {
			tg.refused.add(refusedOf(d.Data, err.Error()))
			o.logFollowUpState()
		}
	}
	p.deferred.count, p.deferred.weight = p.deferred.count-len(held.deferred.items), p.deferred.weight-held.deferred.weight
}
