package client

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
)

// Records reads up to 1,000 records, each with the last so many events of each of its histories, and returns them in
// the order of keys. A key that was never written has Found unset. Each record is a read of its own.
//
// They take one round trip for each Config.MaxInFlight of them. Events beyond 512 KiB of one record take more, and may be newer than it.
func (c *Client) Records(ctx context.Context, keys []string, last int) ([]*api.KeyedRecord, error) {
	if refusal := (&api.RecordsRequest{Keys: keys, Last: uint32(min(max(last, 0), api.MaxPageEvents+1))}).Check(); refusal != nil {
		return nil, refused(refusal)
	}
	records := make([]*api.KeyedRecord, len(keys))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(c.driver.config.MaxInFlight) // That leaves the queue to the program's other calls.
	for i, key := range keys {
		reads.Go(func() (err error) {
			if records[i], err = c.readWhole(ctx, key, last); errors.Is(err, ErrNotFound) {
				records[i], err = &api.KeyedRecord{Key: key}, nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return records, nil
}

func (c *Client) readWhole(ctx context.Context, key string, last int) (*api.KeyedRecord, error) {
	if last <= 0 {
		r, err := c.Get(ctx, key)
		return &api.KeyedRecord{Key: key, Found: true, Counters: r.GetCounters(), States: r.GetStates(), Histories: r.GetHistories(), ExpiresAt: r.GetExpiresAt()}, err
	}
	r := spareRequests.Get().(*request)
	r.call.Request.Request = &api.Request_History{History: &api.HistoryRequest{Key: key, Last: uint32(last), MaxStaleMillis: c.maxStaleMillis}}
	err := c.driver.await(ctx, r)
	for field, page := range r.whole.GetEvents() {
		if page.Next != 0 && err == nil {
			r.whole.Events[field], err = c.Last(ctx, key, field, last)
		}
	}
	return r.whole, err
}
