package owner

import (
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
)

// These ask the processor for the memory that an owner is about to need, and change
// nothing. Where there are passes, each reads only what the one before has asked for.

// These are about how much of its room an entry uses.
const usualKept, usualData = 96, 256

// Prefetch is for so many calls of Submit, at any of the owners.
func (env *Env) Prefetch(calls int) {
	prefetch.Object(env)
	for _, e := range env.spareBatches[max(len(env.spareBatches)-calls, 0):] {
		if e != nil {
			prefetch.Between(e, &e.room.kept[usualKept])
			prefetch.Object(&e.room.changes[0])
			prefetch.From(&e.room.data, usualData)
		}
	}
}

// Prefetch is for any use of the owner. It reads nothing, and o may be nil.
func (o *Owner) Prefetch() {
	if o != nil {
		prefetch.Between(o, &o.held)
	}
}

// SubmitPasses and AppliedPasses are how many pointers deep PrefetchSubmit and PrefetchApplied go.
const SubmitPasses, AppliedPasses = 2, 2

// PrefetchSubmit is for Submit.
func (o *Owner) PrefetchSubmit(pass int, env *Env, c *call.Call) {
	brief := c.Brief()
	key := [2]uint64{brief.KeyID.Secret}
	if pass == 0 {
		o.Prefetch()
		env.Cache.PrefetchIndex(key)
		return
	}
	env.Cache.PrefetchEntry(key)
	if brief.Kind != call.Read {
		o.recent.Prefetch(brief.ClientID)
	}
	if last := o.pending.last; last != nil {
		prefetch.Object(&last.batchState)
	}
}

// PrefetchApplied is for the next Applied.
func (o *Owner) PrefetchApplied(pass int) { o.pending.first.prefetch(pass) }

// PrefetchConfirmed is for the next Confirmed. It has as many passes.
func (o *Owner) PrefetchConfirmed(pass int) { o.unconfirmed.first.prefetch(pass) }

// prefetchedAnswers is how many calls are fetched ahead. A long batch's first would have left the cache again by the time of its last.
const prefetchedAnswers = 8

func (b *batch) prefetch(pass int) {
	switch {
	case b == nil:
	case pass == 0:
		prefetch.Between(b, &b.room.kept[usualKept])
	default:
		for _, a := range b.answers[:min(len(b.answers), prefetchedAnswers)] {
			a.call.PrefetchReply()
		}
	}
}
