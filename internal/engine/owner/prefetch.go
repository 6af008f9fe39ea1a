package owner

import (
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
)

// These ask the processor for the memory that an owner is about to need, and change
// nothing. Where there are passes, each reads only what the one before has asked for.

// Prefetch is for any use of the owner. It reads nothing, and o may be nil.
func (o *Owner) Prefetch() {
	if o != nil {
		prefetch.Between(o, &o.held)
	}
}

// SubmitPasses and AppliedPasses are how many pointers deep PrefetchSubmit and PrefetchApplied go.
const SubmitPasses, AppliedPasses = 2, 3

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
	o.recent.Prefetch(brief.ClientID)
	prefetch.Object(o.pending.last)
}

// PrefetchApplied is for the next Applied.
func (o *Owner) PrefetchApplied(pass int) {
	switch e := o.pending.first; {
	case e == nil:
	case pass == 0:
		prefetch.Object(e)
	case pass == 1:
		prefetch.Slice(e.changes)
		prefetch.Slice(e.answers)
		prefetch.Slice(e.kept)
	default:
		// A long entry's first calls would have left the cache again by the time of its last.
		for _, a := range e.answers[:min(len(e.answers), 16)] {
			prefetch.From(a.call, 1)
		}
	}
}
