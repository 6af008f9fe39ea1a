package route

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Nearly every flight lands before any timer concerns it, and to poll its router would fetch a whole shard from memory.
// So the routers on a goroutine note their new flights in one list, and a router is polled only for a flight that is in trouble.

// youngFlights lists them in order of launch, until they have landed or their routers are Busy.
type youngFlights struct {
	list []youngFlight
	// dropped counts those that came before the list's first.
	dropped uint64
}

// youngFlight has no router once it needs no more watching.
type youngFlight struct {
	router *Router
	to     cluster.NodeID
	// until is the earliest that a timer of the flight could end.
	until time.Duration
}

// add returns the flight's place.
func (ys *youngFlights) add(r *Router, f *flight) uint64 {
	ys.list = append(ys.list, youngFlight{router: r, to: f.to, until: min(r.now()+timeout.Overdue, f.call.Deadline)})
	return ys.dropped + uint64(len(ys.list)) - 1
}

func (ys *youngFlights) remove(place uint64) {
	if place >= ys.dropped {
		ys.list[place-ys.dropped].router = nil
	}
}

// HasYoungFlights reports whether FindLate has work.
func (e *Env) HasYoungFlights() bool { return len(e.young.list) > 0 }

// FindLate names the shards whose routers have become Busy, as a forwarded call is late or its node is out of reach.
// It should be called every few tens of milliseconds, before they are polled.
func (e *Env) FindLate(busy func(shard uint32)) {
	ys := &e.young
	first := len(ys.list)
	for i := range ys.list {
		y := &ys.list[i]
		switch r := y.router; {
		case r == nil:
		case e.Now.Mono < y.until && !e.outOfReach(y.to):
			first = min(first, i)
		default:
			if !r.Busy() {
				r.search = search{} // An earlier one may have been left standing.
			}
			y.router, r.flights.late = nil, true
			busy(r.shard)
		}
	}
	ys.list, ys.dropped = append(ys.list[:0], ys.list[first:]...), ys.dropped+uint64(first)
}
