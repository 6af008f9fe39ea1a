package client

import (
	"context"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// Write applies ops to the record at key, all or none of them, and retries
// until it has a final answer or ctx ends.
//
// If the window closes meanwhile, as when the device sleeps, Write looks the
// outcome up. So it returns ErrExpired only once outcomes are no longer kept, or after a forced recovery.
//
// If ctx ends before the write is sent, the later writes to any of its records end in ErrNotSent too.
func (c *Client) Write(ctx context.Context, key string, ops ...Op) (Receipt, error) {
	return c.awaitReceipt(ctx, newRequest(session.Write, SavedWrite{ID: ID{Key: key}, Ops: ops}))
}

// WriteAsync is Write without the wait. Writes to a shard apply in the order of
// the calls. It never blocks.
//
// If it returns an error (ErrInvalid or ErrNotSent), done is not called.
// Otherwise done is called once, on a goroutine of the library. It may start
// more asynchronous calls, but must not block. Callbacks run in any order, and
// perhaps at once. A context that cannot end, such as context.Background, is cheapest.
//
// If ctx ends before the write is sent, the later writes to any of its records end in
// ErrNotSent too. Their callbacks run in issue order, so each may issue its write again.
func (c *Client) WriteAsync(ctx context.Context, key string, ops []Op, done func(Receipt, error)) error {
	return c.SaveAndWriteAsync(ctx, key, ops, nil, done)
}

// SaveAndWriteAsync is WriteAsync for a program that must finish its writes after a crash.
// Once the write has its id, save is called with it, and may block. No copy leaves until
// save has returned nil. After a restart, give what has no answer to [Client.RetryAsync].
//
// If save fails, it must have kept nothing, and the write ends in ErrNotSent. If ctx has ended
// before that, the write is unknown: only a retry sends it, and a later write to its shards cancels it.
func (c *Client) SaveAndWriteAsync(ctx context.Context, key string, ops []Op, save func(SavedWrite) error, done func(Receipt, error)) error {
	return c.SaveAndWriteWithAsync(ctx, key, ops, nil, nil, save, done)
}

// SaveAndWriteWithAsync is SaveAndWriteAsync for a write with parts, follow-ups or both. See [Client.WriteWith].
func (c *Client) SaveAndWriteWithAsync(ctx context.Context, key string, ops []Op, with []Part, then []FollowUp, save func(SavedWrite) error, done func(Receipt, error)) error {
	r := newRequest(session.Write, SavedWrite{ID: ID{Key: key}, Ops: ops, With: with, Then: then})
	if save != nil {
		r.call.Save = func() { c.driver.save(r, save) }
	}
	return c.submitWrite(ctx, r, done)
}

// WriteThen is Write with follow-ups. If the write applies, each of them is delivered
// exactly once, a little later, however long its shard is away. Its record may refuse it. If the write does not apply, none is sent.
func (c *Client) WriteThen(ctx context.Context, key string, ops []Op, then ...FollowUp) (Receipt, error) {
	return c.awaitReceipt(ctx, newRequest(session.Write, SavedWrite{ID: ID{Key: key}, Ops: ops, Then: then}))
}

// WriteThenAsync is WriteThen without the wait, under the rules of WriteAsync.
func (c *Client) WriteThenAsync(ctx context.Context, key string, ops []Op, then []FollowUp, done func(Receipt, error)) error {
	return c.submitWrite(ctx, newRequest(session.Write, SavedWrite{ID: ID{Key: key}, Ops: ops, Then: then}), done)
}

// WriteWith is Write for up to 17 records, on any shards. The write and all its parts apply together, once, or none does.
// If a condition fails, [RefusedError] names its record and has its value. The write may have follow-ups too.
//
// Put the busiest record in key. The records of the parts are locked for about two commits, and that one is not.
//
// The write keeps its place among this client's others in every shard that it changes. For that, a write is not sent
// while an earlier one that shares a shard with it has no answer, unless their own keys are in the same shard.
func (c *Client) WriteWith(ctx context.Context, key string, ops []Op, with []Part, then ...FollowUp) (Receipt, error) {
	return c.awaitReceipt(ctx, newRequest(session.Write, SavedWrite{ID: ID{Key: key}, Ops: ops, With: with, Then: then}))
}

// WriteWithAsync is WriteWith without the wait, under the rules of WriteAsync.
func (c *Client) WriteWithAsync(ctx context.Context, key string, ops []Op, with []Part, then []FollowUp, done func(Receipt, error)) error {
	return c.submitWrite(ctx, newRequest(session.Write, SavedWrite{ID: ID{Key: key}, Ops: ops, With: with, Then: then}), done)
}

// Retry sends a saved write again under its own id, and returns its one true
// outcome. After the window it looks that up, as Write does.
//
// Retry a client's saved writes in the order of their Seq. If none has parts, they
// may also come all at once. A write whose predecessor is missing ends in
// ErrUnknown, with cause WAITING: retry or cancel the one that its After names.
func (c *Client) Retry(ctx context.Context, write SavedWrite) (Receipt, error) {
	return c.awaitReceipt(ctx, newRequest(session.Retry, write))
}

// RetryAsync is Retry without the wait, under the rules of WriteAsync.
//
// A program that restarts keeps its order by giving it each saved write, oldest first,
// before any new one. A write is not sent while an earlier retry to any of its shards, of a
// write that was made under the same Config.Name, has no final answer. That holds
// after ctx has ended too, but not for a retry that was turned away with ErrQueueFull.
func (c *Client) RetryAsync(ctx context.Context, write SavedWrite, done func(Receipt, error)) error {
	return c.submitWrite(ctx, newRequest(session.Retry, write), done)
}

// Cancel settles a write: it returns the write's result if it has applied, and
// otherwise makes sure that it never will, and returns ErrNotApplied. After the window it looks the outcome up.
//
// That also shuts out the earlier writes of the same client to the same shard
// that have not arrived. Cancel first waits for those that are open calls here.
// If the token does not cover the key, the receipt has no results.
func (c *Client) Cancel(ctx context.Context, id ID) (Receipt, error) {
	return c.awaitReceipt(ctx, newRequest(session.Cancel, SavedWrite{ID: id}))
}

// Outcome looks up what became of a write, also after the window. It changes
// nothing. A write that could still apply gives ErrUnknown, with cause STILL_OPEN.
func (c *Client) Outcome(ctx context.Context, id ID) (Receipt, error) {
	return c.awaitReceipt(ctx, newRequest(session.Outcome, SavedWrite{ID: id}))
}

// MaxStale returns the same client, but a near replica may answer its Get, History, HistoryNewestFirst, Last and Records. Such a read reflects
// every write that was acknowledged over maxStale before the call, and may show less than an earlier one did.
// All else is as with c, and to close either closes both.
func (c *Client) MaxStale(maxStale time.Duration) *Client {
	return &Client{driver: c.driver, maxStaleMillis: api.StaleMillis(maxStale)}
}

// Get reads a record. It reflects every write acknowledged before the call, but see MaxStale.
func (c *Client) Get(ctx context.Context, key string) (*api.Record, error) {
	r := c.newGet(key)
	err := c.driver.await(ctx, r)
	return r.record, err
}

// GetAsync is Get without the wait, under the rules of WriteAsync.
func (c *Client) GetAsync(ctx context.Context, key string, done func(*api.Record, error)) error {
	r := c.newGet(key)
	r.got = done
	return c.driver.submit(ctx, r)
}

// History reads one page of a history: up to limit events (0 for the default),
// starting at position from (0 for the first that is kept). The page's Next is the next page's from, or 0.
func (c *Client) History(ctx context.Context, key, field string, from uint64, limit int) (*api.HistoryPage, error) {
	r := c.newHistory(key, field, from, limit)
	err := c.driver.await(ctx, r)
	return r.page, err
}

// HistoryNewestFirst is History backwards. The page begins at position from (0 for the newest event), and has the older
// events after that one. Nodes before format 9 refuse it with ErrInvalid. To read many pages, see ConsumeNewestFirst.
func (c *Client) HistoryNewestFirst(ctx context.Context, key, field string, from uint64, limit int) (*api.HistoryPage, error) {
	r := c.newHistory(key, field, from, limit)
	r.call.Request.GetHistory().Order = api.HistoryRequest_NEWEST
	err := c.driver.await(ctx, r)
	return r.page, err
}

// HistoryAsync is History without the wait, under the rules of WriteAsync.
func (c *Client) HistoryAsync(ctx context.Context, key, field string, from uint64, limit int, done func(*api.HistoryPage, error)) error {
	r := c.newHistory(key, field, from, limit)
	r.paged = done
	return c.driver.submit(ctx, r)
}

// Route asks the owner of key where it lives.
func (c *Client) Route(ctx context.Context, key string) (*api.Route, error) {
	r := spareRequests.Get().(*request)
	r.call.Request.Request = &api.Request_Route{Route: &api.KeyRequest{Key: key}}
	err := c.driver.await(ctx, r)
	return r.route, err
}

func (c *Client) newGet(key string) *request {
	r := spareRequests.Get().(*request)
	r.call.Request.Request = &api.Request_Record{Record: &api.KeyRequest{Key: key, MaxStaleMillis: c.maxStaleMillis}}
	return r
}

func (c *Client) newHistory(key, field string, from uint64, limit int) *request {
	r := spareRequests.Get().(*request)
	r.call.Request.Request = &api.Request_History{History: &api.HistoryRequest{
		Key: key, Field: field, From: from, Limit: uint32(min(max(limit, 0), api.MaxPageEvents)), MaxStaleMillis: c.maxStaleMillis,
	}}
	return r
}

func (c *Client) awaitReceipt(ctx context.Context, r *request) (Receipt, error) {
	err := c.driver.await(ctx, r)
	return r.receipt, err
}

func (c *Client) submitWrite(ctx context.Context, r *request, done func(Receipt, error)) error {
	r.written = done
	return c.driver.submit(ctx, r)
}
