package client

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/parcelwise/waybill/api"
)

// Last reads the newest events of a history, up to count of them and 1,000 at most, oldest first.
func (c *Client) Last(ctx context.Context, key, field string, count int) (*api.HistoryPage, error) {
	request := &api.HistoryRequest{Key: key, Field: field, Last: uint32(min(max(count, 1), api.MaxPageEvents)), MaxStaleMillis: c.maxStaleMillis}
	if request.IsWhole() {
		return nil, refused(api.NoField())
	}
	page, err := c.readPage(ctx, request)
	if count <= 0 && page != nil {
		return new(api.HistoryPage), err
	}
	if page.GetNext() == 0 {
		return page, err
	}
	// They take several pages, and only a cursor makes sure that those are of one history.
	all, wanted := new(api.HistoryPage), request.Last
	for request.Cursor = api.NewCursor; ; {
		if page, err = c.readPage(ctx, request); err != nil {
			return nil, err
		}
		all.Events, wanted = append(all.Events, page.Events...), wanted-uint32(len(page.Events))
		if page.Next == 0 || wanted == 0 {
			return all, nil
		}
		request = &api.HistoryRequest{Key: key, Field: field, Cursor: page.Cursor, Limit: wanted}
	}
}

// AwaitHistory is History, but waits for an event at from. If none comes in time, the page is empty.
// The record need not exist yet. A read that waits is not counted against Config.MaxInFlight.
func (c *Client) AwaitHistory(ctx context.Context, key, field string, from uint64, limit int, wait time.Duration) (*api.HistoryPage, error) {
	request := c.newHistory(key, field, from, limit).call.Request.GetHistory()
	request.SetWait(min(wait, api.MaxWait))
	for end := time.Now().Add(wait); ; {
		page, err := c.readPage(ctx, request)
		left := time.Until(end)
		if err != nil || len(page.GetEvents()) > 0 || left <= 0 {
			return page, err
		}
		request = request.Again(page, min(left, api.MaxWait))
	}
}

func (c *Client) readPage(ctx context.Context, history *api.HistoryRequest) (*api.HistoryPage, error) {
	r := new(request)
	r.call.Request.Request = &api.Request_History{History: history}
	err := c.driver.await(ctx, r)
	return r.page, err
}

// A page is of no use until all of it has come, and the answers to writes wait behind it. So a consumer
// begins with a small one, and makes it pageStep times larger or smaller until it takes between quickPage and slowPage
// more than the quickest did, which is taken for the round trip.
const (
	firstPage, pageStep = 16, 4
	quickPage, slowPage = time.Second, 5 * time.Second
)

// Consumer follows a history, and returns each event once and in order. It is for one goroutine at a time.
//
// To act on each event exactly once, save a page's Cursor in the same transaction as
// what was done about its events, and after a restart pass that to [Client.Consume].
type Consumer struct {
	client *Client
	// next is nil once a history has been read back to its start.
	next     *api.HistoryRequest
	quickest time.Duration
	// skipFirst is set if the first page is read only for its cursor.
	skipFirst bool
}

// Consume follows a history from a page's Cursor, or if that is "", from the first event that is kept.
func (c *Client) Consume(key, field, cursor string) *Consumer {
	return c.consume(&api.HistoryRequest{Key: key, Field: field, Cursor: cmp.Or(cursor, api.NewCursor)})
}

// ConsumeFrom follows a history from a position. It is the way on after ErrLostPlace.
func (c *Client) ConsumeFrom(key, field string, position uint64) *Consumer {
	return c.consume(&api.HistoryRequest{Key: key, Field: field, From: position, Cursor: api.NewCursor})
}

// ConsumeLast follows a history from its newest events, up to count of them. With 0 it gives what comes after the first call of Next.
func (c *Client) ConsumeLast(key, field string, count int) *Consumer {
	first := &api.HistoryRequest{Key: key, Field: field, Last: uint32(min(max(count, 1), api.MaxPageEvents)), Cursor: api.NewCursor}
	return &Consumer{client: c, next: first, quickest: slowPage, skipFirst: count <= 0}
}

// ConsumeNewestFirst reads a history backwards from a position (0 for the newest event). Its pages are all of one history.
// It waits for no event: once it has given the first that is kept, Next returns io.EOF.
func (c *Client) ConsumeNewestFirst(key, field string, position uint64) *Consumer {
	first := &api.HistoryRequest{Key: key, Field: field, From: position, Limit: firstPage, Cursor: api.NewCursor, Order: api.HistoryRequest_NEWEST}
	return &Consumer{client: c, next: first, quickest: slowPage}
}

func (c *Client) consume(first *api.HistoryRequest) *Consumer {
	first.Limit = firstPage
	first.SetWait(api.MaxWait)
	return &Consumer{client: c, next: first, quickest: slowPage}
}

// Next waits for at least one event, through any failover or outage, until ctx ends. The
// record need not exist yet. After an error the consumer is where it was, and may be asked again.
// It fails with ErrLostPlace rather than skip an event, or go on in another history.
func (c *Consumer) Next(ctx context.Context) (*api.HistoryPage, error) {
	for c.next != nil {
		began := time.Now()
		page, err := c.client.readPage(ctx, c.next)
		if c.next.Last == 0 {
			c.resize(page, time.Since(began))
		} else if err == nil {
			c.next.Last, c.next.Limit = 0, firstPage
		}
		if err != nil {
			return nil, err
		}
		switch {
		case !c.next.NewestFirst():
			c.next = c.next.Again(page, api.MaxWait)
		case page.GetNext() != 0:
			c.next = c.next.Again(page, 0)
		default:
			c.next = nil
		}
		if len(page.GetEvents()) > 0 && !c.skipFirst {
			return page, nil
		}
		c.skipFirst = false
	}
	return nil, io.EOF
}

// resize follows a read, which gave no page if it failed.
func (c *Consumer) resize(page *api.HistoryPage, took time.Duration) {
	got := uint32(len(page.GetEvents()))
	if got > 0 {
		c.quickest = min(c.quickest, took)
	}
	switch took -= c.quickest; {
	case page == nil || got > 0 && took > slowPage:
		c.next.Limit = max(cmp.Or(got, c.next.Limit)/pageStep, 1)
	case got == c.next.Limit && took < quickPage:
		c.next.Limit = min(got*pageStep, api.MaxPageEvents)
	}
}
