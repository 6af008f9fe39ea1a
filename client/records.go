package client

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
)

// Records reads up to 1,000 records, each with the last so many events of each of its histories, and returns them in
// the order of keys. A key that was never written has Found unset. Each record is a read of its own, and its events may be newer.
//
// The records take one round trip for each Config.MaxInFlight of them, and the events as many again.
func (c *Client) Records(ctx context.Context, keys []string, last int) ([]*api.KeyedRecord, error) {
	if refusal := (&api.RecordsRequest{Keys: keys, Last: uint32(min(max(last, 0), api.MaxPageEvents+1))}).Check(); refusal != nil {
		return nil, refused(refusal)
	}
	records := make([]*api.KeyedRecord, len(keys))
	reads, readsCtx := c.newGroup(ctx)
	for i, key := range keys {
		reads.Go(func() error {
			r, err := c.Get(readsCtx, key)
			records[i] = &api.KeyedRecord{
				Key: key, Found: err == nil, Counters: r.GetCounters(), States: r.GetStates(), Histories: r.GetHistories(), ExpiresAt: r.GetExpiresAt(),
			}
			if errors.Is(err, ErrNotFound) {
				return nil
			}
			return err
		})
	}
	err := reads.Wait()
	if err == nil && last > 0 {
		err = c.addEvents(ctx, records, last)
	}
	if err != nil {
		return nil, err
	}
	return records, nil
}

func (c *Client) addEvents(ctx context.Context, records []*api.KeyedRecord, last int) error {
	reads, ctx := c.newGroup(ctx)
	var mu sync.Mutex
	for _, r := range records {
		r.Events = map[string]*api.HistoryPage{}
		for field := range r.Histories {
			reads.Go(func() error {
				page, err := c.Last(ctx, r.Key, field, last)
				if errors.Is(err, ErrNotFound) {
					return nil // It has expired or been deleted meanwhile.
				}
				mu.Lock()
				defer mu.Unlock()
				if len(page.GetEvents()) > 0 {
					r.Events[field] = page
				}
				return err
			})
		}
	}
	return reads.Wait()
}

// newGroup leaves the queue to the program's other calls.
func (c *Client) newGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.driver.config.MaxInFlight)
	return group, ctx
}
