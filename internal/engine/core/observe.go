package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/observe"
)

// observe comes before the round acts on its input.
func (c *Core) observe(in *Input, late time.Duration) {
	round := observe.Round{Now: in.Mono, Calls: in.Calls, Served: c.round.served, Late: late}
	// A write waits for its round to begin, for admission, and for that round to end.
	round.Queue = late + c.queue.Pressure().Delay + in.Took
	if len(c.syncs.outstanding) > 0 { // Or one slow sync would count until an idle node's next.
		round.Sync = c.syncs.wait(in.Mono)
	}
	c.observer.Begin(round)
}

// Seen returns what the node has lately seen of requests and waits.
func (c *Core) Seen() observe.Seen { return c.observer.Seen() }
