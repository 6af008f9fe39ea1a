package drill

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// readStale asks every node for a write at the first moment at which a stale read must show it.
func (p *probe) readStale() {
	bounds := []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second}
	key, maxStale := p.key("cash", 16), bounds[p.random.IntN(len(bounds))]
	p.settle(writing(p.payment(key)))
	if sleep.For(p.ctx, maxStale) != nil {
		return
	}
	var group sync.WaitGroup
	for _, n := range p.members() {
		request := reading(key)
		request.GetRecord().MaxStaleMillis = api.StaleMillis(maxStale)
		if p.random.IntN(2) == 0 {
			request = paging(key, 1, api.MaxPageEvents)
			request.GetHistory().MaxStaleMillis = api.StaleMillis(maxStale)
		}
		group.Go(func() { p.once(p.ctx, trace.Probe, []*node{n}, request) })
	}
	group.Wait()
}
