package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelwise/waybill/api"
)

// submit accepts w, which then ends exactly once, or returns why not.
func (c *Client) submit(ctx context.Context, w *call) error {
	if err := w.check(); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return w.unanswered(err)
	}
	c.lock()
	defer c.unlock()
	switch {
	case c.closed:
		return w.unanswered(ErrClosed)
	case c.queued.size >= c.config.MaxQueued:
		return w.unanswered(ErrQueueFull)
	}
	c.watch(ctx, w)
	c.queued.push(w)
	c.admit()
	return nil
}

// watch gives w up when ctx ends.
func (c *Client) watch(ctx context.Context, w *call) {
	if ctx.Done() == nil {
		return
	}
	w.unwatch = context.AfterFunc(ctx, func() {
		c.lock()
		defer c.unlock()
		if w.list != &c.queued && w.list != &c.active {
			return
		}
		why := ctx.Err()
		if trouble := c.links.trouble; trouble != nil {
			why = fmt.Errorf("%w (last trouble: %v)", why, trouble)
		}
		c.giveUp(w, why)
		c.admit()
	})
}

// admit starts queued calls, in issue order, while there is room.
func (c *Client) admit() {
	for c.queued.first != nil && c.inFlight() < c.config.MaxInFlight {
		w := c.queued.first
		c.queued.remove(w)
		c.start(w)
	}
}

func (c *Client) inFlight() int {
	if c.cluster.refreshing {
		return c.active.size - 1
	}
	return c.active.size
}

func (c *Client) start(w *call) {
	w.number = c.nextNumber()
	c.byNumber[w.number] = w
	c.active.push(w)
	if w.kind != kindMap {
		w.shard = api.ShardOf(w.request.Key(), c.cluster.shards)
	}
	if w.isWrite() || w.kind == kindCancel {
		c.joinLane(w)
	}
	c.sendFrom(w)
}

// end queues w's callback. Results are those of an applied write.
func (c *Client) end(w *call, results []*api.Result, err error) {
	if w.kind == kindMap {
		c.mapCallEnded()
	}
	w.receipt = Receipt{ID: w.id(), Results: results, Attempts: w.attempts}
	w.err = err
	w.nextEnded, c.ended = c.ended, w
}

// forget drops all trace of w. Recorded says that its shard is known to hold a
// record of w or of a later write, which is what w's successor waits for.
func (c *Client) forget(w *call, recorded bool) {
	c.withdraw(w)
	w.list.remove(w)
	delete(c.byNumber, w.number)
	c.leaveLane(w, recorded)
}

// giveUp ends w without a final answer.
//
// A numbered write of this client keeps its place in the lane, or else the next
// write to its shard could overtake it and shut it out. It is sent again only
// ahead of such a write.
func (c *Client) giveUp(w *call, why error) {
	c.end(w, nil, w.unanswered(why))
	if !w.inLane || !w.isWrite() || w.write.Seq == 0 || w.write.Client != c.identity {
		c.forget(w, false)
		return
	}
	if w.link != nil {
		w.link.owed--
	}
	c.active.remove(w)
	c.abandoned.push(w)
	if c.abandoned.size > c.config.MaxInFlight+c.config.MaxQueued {
		c.forget(c.abandoned.first, false)
	}
	c.wakeAt(c.now) // What waited for w to be sent must now send it.
}

// giveUpAll goes from the newest call to the oldest, so that each saved write
// still sees its predecessor, and no successor is sent in place of it.
func (c *Client) giveUpAll(why error) {
	for _, list := range []*callList{&c.queued, &c.active} {
		for list.last != nil {
			c.giveUp(list.last, why)
		}
	}
}

// refuseAll ends every call, because the cluster refuses this client's credentials.
func (c *Client) refuseAll(refusal *RefusedError) {
	c.giveUpAll(refusal.text())
	for w := c.ended; w != nil; w = w.nextEnded {
		if errors.Is(w.err, ErrNotSent) {
			w.err = refusal
		}
	}
}
