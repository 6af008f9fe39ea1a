package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/once"
)

const (
	// holdTime gives a client time to resend a lost predecessor unasked.
	holdTime = time.Second
)

// hold keeps a write until its client's latest record changes, or until a time. If too many are held, it answers with why.
func (o *Owner) hold(t *task, why once.Verdict, until time.Duration) (isHeld bool) {
	client := t.call.Brief().ClientID
	held := o.held[client]
	// Held writes leave half of the owner's places free, or they could keep out the very writes that they wait for.
	if o.env.Limits.Reached(limit.HeldWrites, len(held)) || o.env.Limits.Reached(limit.OwnerCalls, 2*o.holding+1) {
		o.answer(t, why.Answer())
		return false
	}
	if b := t.call.Brief(); b.IsWrite() {
		// The predecessor may be waiting for its own head. A pipeline would otherwise read them one at a time.
		o.prefetchHead(string(b.Key()))
	}
	o.holding++
	t.heldUntil = until
	// It must not keep its own predecessor from being admitted.
	o.tasks.charge = o.tasks.charge.Minus(t.call.Charge())
	i, _ := slices.BinarySearchFunc(held, t.call.Brief().Seq, func(other *task, seq uint64) int {
		return cmp.Compare(other.call.Brief().Seq, seq)
	})
	o.held[client] = slices.Insert(held, i, t)
	return true
}

// unhold takes t out of the held writes, if it is among them.
func (o *Owner) unhold(t *task) {
	if t.heldUntil == 0 {
		return
	}
	o.holding--
	t.heldUntil, o.tasks.charge = 0, o.tasks.charge.Plus(t.call.Charge())
	client := t.call.Brief().ClientID
	held := o.held[client]
	i := slices.Index(held, t)
	held = slices.Delete(held, i, i+1)
	if len(held) > 0 {
		o.held[client] = held
	} else {
		delete(o.held, client)
	}
}

// releaseHeld decides, lowest seq first, the client's held writes that need
// wait no longer. Each that is recorded releases its own successor.
func (o *Owner) releaseHeld(client once.ClientKey) {
	for o.holding > 0 {
		held := o.held[client]
		latest, _ := o.recent.Latest(client)
		i := slices.IndexFunc(held, func(t *task) bool {
			return t.call.Brief().After <= latest.Seq && !o.isEarly(t)
		})
		if i < 0 {
			return
		}
		t := held[i]
		o.unhold(t)
		o.decide(t)
	}
}
