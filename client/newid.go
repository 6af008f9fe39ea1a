package client

import (
	"context"
	"time"

	"github.com/parcelwise/waybill/api"
)

// recentContact is how lately NewID must have heard from the cluster.
const recentContact = time.Second

// NewID returns an id for a write to key, so that the caller can save the write
// before it gives it to [Client.Retry]. Package outbox does all of that.
//
// An id ages from now on, sent or not. So NewID waits while the cluster is out of reach.
func (c *Client) NewID(ctx context.Context, key string) (ID, error) {
	since := c.config.clock() - recentContact
	for asked := uint8(0); ; asked = min(asked+1, maxDoublings) {
		if seq := c.stampIfHeard(since); seq != 0 {
			return ID{Client: c.identity, Seq: seq, Key: key}, nil
		}
		if asked > 0 {
			// The node is starting, or the answer was too slow to tell the time by.
			select {
			case <-time.After(backoff(firstOverloadBackoff, asked)):
			case <-ctx.Done():
			}
		}
		w := &call{kind: kindRead}
		w.request.Request = &api.Request_Map{Map: &api.MapRequest{}}
		if _, err := c.await(ctx, w); err != nil {
			return ID{}, err
		}
	}
}

// stampIfHeard returns the next seq, or 0 unless a node has told the time since then.
func (c *Client) stampIfHeard(since time.Duration) uint64 {
	c.lock()
	defer c.unlock()
	if c.stamper.heardAt < since || !c.stamper.fresh(c.now, c.cluster.window) {
		return 0
	}
	return c.stamper.next(c.now)
}
