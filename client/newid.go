package client

import (
	"context"
	"time"

	"github.com/parcelwise/waybill/client/session"
)

// recentContact is how lately NewID must have heard from the cluster.
const recentContact = time.Second

// NewID returns an id for a write to key, so that the caller can save the write
// before it gives it to [Client.Retry].
//
// An id ages from now on, sent or not. So NewID waits while the cluster is out of reach.
// The write has its place in the client's order from this call on, so NewID also waits
// for the client's earlier writes that have no id yet. Those of a stuck shard get theirs at once.
func (c *Client) NewID(ctx context.Context, key string) (ID, error) {
	d := c.driver
	if err := d.await(ctx, newRequest(session.Turn, SavedWrite{ID: ID{Key: key}})); err != nil {
		return ID{}, err
	}
	since := d.config.clock() - recentContact
	for {
		client, seq := d.session.NewID(d.lock(), since)
		lineage := d.session.Lineage()
		d.unlock()
		if seq != 0 {
			return ID{Client: client, Seq: seq, Key: key, Lineage: lineage, Seal: sealOf(key)}, nil
		}
		// It goes round again only if the answer was too slow to tell the time by.
		if err := d.await(ctx, newMapRequest()); err != nil {
			return ID{}, err
		}
	}
}
