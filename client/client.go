package client

import (
	"context"
	"errors"

	"github.com/parcelwise/waybill/api"
)

// Client is one identity in a cluster. It is safe for concurrent use.
type Client struct{}

// Dial tries the nodes until one answers or ctx ends. Later, ctx has no effect.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if _, err := config.complete(); err != nil {
		return nil, err
	}
	return nil, refused(api.Refusal(api.Cause_NOT_SERVING, "the library has no transport yet"))
}

// Identity returns the `client` of this client's writes.
func (c *Client) Identity() string { return "" }

// Shards returns the number of shards in the cluster.
func (c *Client) Shards() int { return 0 }

// Close ends every open call, as the end of its context would, and returns
// once the callbacks have run. A callback must not call it.
func (c *Client) Close() error { return nil }

// Write applies ops to the record at key, all or none of them, and retries
// until it has a final answer or ctx ends.
func (c *Client) Write(ctx context.Context, key string, ops ...Op) (Receipt, error) {
	return Receipt{}, notSent(errors.ErrUnsupported)
}

// WriteAsync is Write without the wait. Writes to a shard apply in the order of
// the calls. It never blocks, and keeps ops until the write ends.
//
// If it returns an error (ErrInvalid or ErrNotSent), done is not called.
// Otherwise done is called once, on a goroutine of the library. It may start
// more asynchronous calls, but must not block. Callbacks run in any order, and
// perhaps at once. A context that cannot end, such as context.Background, is cheapest.
func (c *Client) WriteAsync(ctx context.Context, key string, ops []Op, done func(Receipt, error)) error {
	return notSent(errors.ErrUnsupported)
}

// Retry sends a saved write again under its own id, and returns its one true outcome.
func (c *Client) Retry(ctx context.Context, write SavedWrite) (Receipt, error) {
	return Receipt{}, notSent(errors.ErrUnsupported)
}

// Cancel settles a write: it returns the write's result if it has applied, and
// otherwise makes sure that it never will, and returns ErrNotApplied.
func (c *Client) Cancel(ctx context.Context, id ID) (Receipt, error) {
	return Receipt{}, notSent(errors.ErrUnsupported)
}

// Outcome looks up what became of a write, also after the window. It changes nothing.
func (c *Client) Outcome(ctx context.Context, id ID) (Receipt, error) {
	return Receipt{}, notSent(errors.ErrUnsupported)
}

// Get reads a record. It reflects every write acknowledged before the call.
func (c *Client) Get(ctx context.Context, key string) (*api.Record, error) {
	return nil, notSent(errors.ErrUnsupported)
}

// GetAsync is Get without the wait, under the rules of WriteAsync.
func (c *Client) GetAsync(ctx context.Context, key string, done func(*api.Record, error)) error {
	return notSent(errors.ErrUnsupported)
}

// History reads one page of a history: up to limit events (0 for the default),
// starting at position from. The page's Next is the next page's from, or 0.
func (c *Client) History(ctx context.Context, key, field string, from uint64, limit int) (*api.HistoryPage, error) {
	return nil, notSent(errors.ErrUnsupported)
}

// Route asks the owner of key where it lives.
func (c *Client) Route(ctx context.Context, key string) (*api.Route, error) {
	return nil, notSent(errors.ErrUnsupported)
}
