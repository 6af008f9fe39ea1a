package route

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// owedRefusal waits for a packet with room. Without it the other node would keep the call until its
// deadline, and the client's later writes to that shard would wait as long.
//
// Each takes the place of a call that its node still counts against limit.RoutedCalls, and ends with that call's deadline.
type owedRefusal struct {
	router *Router
	to     cluster.NodeID
	id     uint64
	body   []byte
	until  time.Duration
}

// SendOwed sends the refusals that earlier packets had no room for. It should be called every few tens of milliseconds.
func (e *Env) SendOwed() {
	e.owed = slices.DeleteFunc(e.owed, func(o owedRefusal) bool {
		if e.Now.Mono >= o.until {
			return true
		}
		fits := o.router.fitsHalfSection(o.to, len(o.body))
		if fits {
			o.router.send(o.to, wire.Message{Kind: wire.Reply, ID: o.id, Body: o.body})
		}
		return fits
	})
	if len(e.owed) == 0 {
		e.owed = nil
	}
}
