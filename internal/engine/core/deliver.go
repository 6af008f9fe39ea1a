package core

import (
	"sync"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/model/call"
)

// delivery is a call that an owner makes, with follow-ups for another shard. It is routed and
// admitted as a client's is. Lanes share nothing, so it changes lanes between their runs, both ways.
type delivery struct {
	call    call.Call
	request api.Request
	body    api.Request_Delivery

	from     *owner.Owner
	target   *lane
	response *api.Response
}

var spareDeliveries = sync.Pool{New: func() any { return new(delivery) }}

// deliveries are a lane's. It leaves the first two for the core.
type deliveries struct {
	outgoing, answered []*delivery
	// returned are its owners' own, with their responses.
	returned []*delivery
	// heard is how many changes of owner the node knew of when the lane last looked at its locks.
	heard uint64
}

func (l *lane) queueDelivery(body *api.Delivery, from *owner.Owner) {
	d := spareDeliveries.Get().(*delivery)
	d.from, d.target = from, l.core.laneOf(body.Target)
	d.body.Delivery, d.request.Request = body, &d.body
	d.call.Reset(&d.request, d)
	l.deliveries.outgoing = append(l.deliveries.outgoing, d)
}

// Reply is called by the target's lane, or while no lane runs.
func (d *delivery) Reply(response *api.Response) {
	d.response = response
	d.target.deliveries.answered = append(d.target.deliveries.answered, d)
}

func (ds *deliveries) len() int { return len(ds.outgoing) + len(ds.answered) + len(ds.returned) }

func (l *lane) collectDeliveries() {
	ds := &l.deliveries
	if count := l.core.news.Count(); count != ds.heard {
		ds.heard = count
		l.shards.Owners.ReviewLocks()
	}
	for _, d := range ds.outgoing {
		l.core.arrive(&d.call)
	}
	for _, d := range ds.answered {
		source := &l.core.laneOf(d.body.Delivery.Source).deliveries
		source.returned = append(source.returned, d)
	}
	ds.outgoing, ds.answered = emptied(ds.outgoing), emptied(ds.answered)
}

// returnDeliveries gives the owners their responses.
func (l *lane) returnDeliveries() {
	for _, d := range l.deliveries.returned {
		if d.from.Delivered(d.body.Delivery, d.response) {
			l.core.slots[d.body.Delivery.Source].touch()
		}
		d.from, d.response, d.body.Delivery = nil, nil, nil
		spareDeliveries.Put(d)
	}
	l.deliveries.returned = emptied(l.deliveries.returned)
}

// termOf may be called by any lane.
func (c *Core) termOf(shard uint32) uint64 { return c.slots[shard].router.Hint().Term }
