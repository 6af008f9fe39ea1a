package owner

import (
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
)

// These ask the processor for the memory that an owner is about to need, and change nothing.

// opSpread is about how far an operation's parts lie behind it, if api.Decoder made it.
const opSpread = 160

// PrefetchSubmit is for Submit.
func (o *Owner) PrefetchSubmit(c *call.Call) {
	prefetch.Next(o.tasks.list)
	prefetch.Next(o.pending.entries)
	o.env.Cache.Prefetch(o.looseHead(c.Request.Key()).name)
	for _, op := range c.Request.GetWrite().GetOps() {
		prefetch.From(op, opSpread)
	}
}

// AppliedPasses is how many pointers deep PrefetchApplied goes.
const AppliedPasses = 6

// PrefetchApplied is for the next Applied. Each pass reads only what the one before has asked for.
func (o *Owner) PrefetchApplied(pass int) {
	entries := o.pending.entries
	switch {
	case len(entries) == 0:
	case pass == 0:
		prefetch.Slice(entries)
		prefetch.Slice(o.tasks.list)
	case pass == 1:
		prefetch.Object(entries[0])
	case pass == 2:
		prefetch.Slice(entries[0].changes)
		prefetch.Slice(entries[0].answers)
		prefetch.Slice(entries[0].heads)
	default:
		o.prefetchWrites(pass-3, entries[0])
	}
}

func (o *Owner) prefetchWrites(pass int, e *pendingEntry) {
	// A long entry's first writes would have left the cache again by the time of its last.
	const most = 16
	for _, c := range e.changes[:min(len(e.changes), most)] {
		switch pass {
		case 0:
			prefetch.Object(c.head)
		case 1:
			prefetch.Slice(c.head.name)
			prefetch.Slice(c.head.pending)
		case 2:
			o.env.Cache.Prefetch(c.head.name)
		}
	}
	for _, t := range e.answers[:min(len(e.answers), most)] {
		switch {
		case pass == 0:
			prefetch.Object(t)
		case t.answered():
		case pass == 1:
			prefetch.Object(t.call)
			prefetch.Object(t.answer)
		case pass == 2:
			prefetch.Object(t.call.Request)
		}
	}
}
