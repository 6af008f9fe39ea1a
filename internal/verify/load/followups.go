package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

const (
	// landingRate is about how many follow-ups a second are watched, and landingTime for how long at most.
	landingRate = 100
	landingTime = 10 * time.Second
	// lookBack is how far before the end of a driver's history the watch begins, as answers come in any order.
	lookBack = 16
)

// landings times a sample of the follow-ups, by reading their drivers' histories until they are there.
type landings struct {
	run    *run
	client *client.Client
	ctx    context.Context
	// share is the chance that one is picked.
	share    float64
	watching sync.WaitGroup
}

func (ls *landings) start(ctx context.Context, r *run) (err error) {
	ls.run, ls.ctx, ls.share = r, ctx, landingRate/(r.Rate*r.Mix.Cash/r.Mix.sum())
	ls.client, err = r.dial(ctx, client.Config{Name: "watcher", Direct: true})
	return err
}

// stop must follow the last offer.
func (ls *landings) stop() {
	if ls.client != nil {
		ls.watching.Wait()
		ls.client.Close()
		ls.client = nil
	}
}

// offer takes a write that has just been acknowledged.
func (ls *landings) offer(w ledger.Write, id client.ID, due time.Duration) {
	d := ls.run.ledger.DriverOf(w)
	if d == nil || rand.Float64() >= ls.share {
		return
	}
	from := max(d.Owed(), lookBack+1) - lookBack
	ls.watching.Go(func() {
		wait := meter.Never
		if ls.await(d.Key, from, id) {
			wait = ls.run.now() - due
		}
		ls.run.meter.Record(meter.Landings, due, wait, false)
	})
}

func (ls *landings) await(key string, from uint64, id client.ID) (landed bool) {
	ctx, cancel := context.WithTimeout(ls.ctx, landingTime)
	defer cancel()
	for began := time.Now(); ctx.Err() == nil; _ = sleep.For(ctx, time.Millisecond+time.Since(began)/10) {
		page, _ := ls.client.History(ctx, key, ledger.FieldHistory, from, 0) // The final check judges the answers.
		if slices.ContainsFunc(page.GetEvents(), func(e *api.Event) bool { return e.Seq == id.Seq && e.Client == id.Client }) {
			return true
		}
		from += uint64(len(page.GetEvents()))
	}
	return false
}

// checkDriver gives the last follow-ups time to land, and then reads what they have left.
func (c reader) checkDriver(ctx context.Context, d *ledger.Driver) error {
	for deadline := time.Now().Add(callTimeout / 2); time.Now().Before(deadline); time.Sleep(meetGap) {
		record, _ := c.client.Get(ctx, d.Key) // The read that counts comes next.
		if record.GetHistories()[ledger.FieldHistory] >= d.Owed() || ctx.Err() != nil {
			break
		}
	}
	record, err := c.get(ctx, d.Key)
	if err != nil {
		return err
	}
	c.ledger.StoredDriver(d, record)
	if c.trace != nil && record != nil {
		_, err = c.history(ctx, d.Key, math.MaxInt)
	}
	return err
}
