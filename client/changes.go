package client

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

// Where a consumer of changes starts, if it has no cursor.
const (
	FromOldest  = api.ChangesRequest_OLDEST
	FromNow     = api.ChangesRequest_NOW
	FromRecords = api.ChangesRequest_RECORDS
)

// ChangeOptions says which changes a consumer wants. The zero value asks for all that are kept, up to the present.
type ChangeOptions struct {
	// Cursor is that of the last page that was dealt with. Without one, From says where to start.
	Cursor string
	From   api.ChangesRequest_From
	// Since, if set, starts a consumer without a cursor at that time. From then counts only for AcceptLoss. It needs format 9.
	Since time.Time
	// Follow keeps going. Otherwise the pages end once they have every change that was acknowledged before the first.
	Follow bool

	// Prefix keeps to the keys that start with it.
	Prefix string
	// Part, from 1 to Parts, keeps to one part of the shards. So Parts consumers share the work.
	Part, Parts uint32

	// Name, if set, has the nodes' metrics show the consumer's lag.
	Name string
	// AcceptLoss goes on from a cursor that has got ErrLostPlace. From says where, in the shards that a page then lists as Lost.
	// It holds only until the consumer has first caught up.
	AcceptLoss bool
	// PageSize, if set, says on another goroutine about how many bytes the next page may have. It is for a consumer that can't commit the largest.
	PageSize func() int
	// OnTrouble, if set, is told on another goroutine why a request is being made again.
	OnTrouble func(error)
}

// changesWait is short, since a node that has gone silent is noticed only after it.
const changesWait = 2 * time.Second

// Changes yields every applied write, follow-up and expiry once, in order for each key, a page at a time. It carries on through
// any failover or outage until ctx ends. An error ends it, and ErrLostPlace comes in place of any gap.
//
// To act on each change exactly once, save a page's Cursor in the same transaction as what was done about
// its changes. A page may be empty. Save its cursor too, or that would grow old while nothing of interest happens.
func (c *Client) Changes(ctx context.Context, options ChangeOptions) iter.Seq2[*api.ChangePage, error] {
	return func(yield func(*api.ChangePage, error) bool) {
		var work sync.WaitGroup
		defer work.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// One page is fetched, and one decoded, while the caller deals with a third.
		pages := make(chan fetchedPage, 1)
		var failure error
		work.Go(func() { c.watchNodes(ctx) })
		work.Go(func() {
			defer close(pages)
			failure = c.fetchChanges(ctx, &options, func(body []byte, await bool) {
				decoded := sync.OnceValues(func() (*api.ChangePage, error) {
					page := new(api.ChangePage)
					return page, page.UnmarshalVT(body)
				})
				work.Go(func() { _, _ = decoded() })
				dealtWith, done := context.WithCancel(ctx)
				select {
				case pages <- fetchedPage{decoded, done}:
				case <-ctx.Done():
				}
				if await {
					<-dealtWith.Done()
				}
			})
		})
		for fetched := range pages {
			page, err := fetched.decoded()
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(nil, unansweredRead(err))
				return
			}
			if !yield(page, nil) {
				return
			}
			fetched.done()
		}
		if failure != nil {
			yield(nil, failure)
		}
	}
}

// A fetchedPage is on its way to the caller.
type fetchedPage struct {
	decoded func() (*api.ChangePage, error)
	done    func()
}

// watchNodes keeps the client's list of nodes fresh. Pages tell of no others, so a consumer would be stranded if all that it knows were replaced.
func (c *Client) watchNodes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(changesWait):
			_ = c.Connect(ctx) // The requests for pages show any trouble.
		}
	}
}

// fetchChanges gives take each page, encoded, and says whether to wait until the caller has dealt with it.
func (c *Client) fetchChanges(ctx context.Context, options *ChangeOptions, take func(body []byte, await bool)) error {
	source := newPageSource(c, options.OnTrouble)
	defer source.http.CloseIdleConnections()
	var leaving sync.WaitGroup
	defer leaving.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaveHome := sync.OnceFunc(func() { leaving.Go(func() { source.leaveHome(ctx) }) })
	request := &api.ChangesRequest{
		Cursor: options.Cursor, From: options.From, Prefix: options.Prefix, Part: options.Part, Parts: options.Parts,
		Name: options.Name, AcceptLoss: options.AcceptLoss,
	}
	if request.Cursor == "" && !options.Since.IsZero() {
		request.Cursor = api.CursorAt(options.Since)
	}
	if refusal := request.Check(); refusal != nil {
		return refused(refusal)
	}
	// carried is the size that the link allows, and wanted the one that the caller last named.
	for carried, wanted := firstPageSize, 0; ; {
		var page *api.ChangePage
		var body []byte
		wantedBefore := wanted
		err := source.retry(ctx, func(token string) (err error) {
			if options.Follow {
				leaveHome()
			}
			size := carried
			if options.PageSize != nil {
				wanted = max(options.PageSize(), 1)
				size = min(size, wanted)
			}
			request.MaxBytes = uint32(size)
			page, body, err = source.askForChanges(ctx, request, token, &carried)
			return err
		})
		if err != nil {
			return err
		}
		// While the caller is still finding its size, pages that were asked for ahead would have the wrong one.
		if take(body, wanted != wantedBefore); ctx.Err() != nil {
			return unansweredRead(ctx.Err())
		}
		if !options.Follow {
			if request.Until = cmp.Or(request.Until, page.Now+1); page.Through >= request.Until {
				return nil
			}
		}
		request.Cursor, request.WaitMillis = page.Cursor, uint32(changesWait.Milliseconds())
		request.AcceptLoss = request.AcceptLoss && page.More
	}
}
