package load

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	// callTimeout bounds each call that is not part of the load.
	callTimeout = time.Minute
	// connectTimeout bounds the wait for the other parts to connect.
	connectTimeout = 5 * time.Minute
	meetGap        = 20 * time.Millisecond
)

// control is a client outside the load. It learns the cluster's settings, and
// the parts of a run use the store itself to wait for each other.
type control struct {
	client *client.Client
	shape  Shape
	shards int
	window time.Duration
	nodes  []*api.NodeAddress
}

func dialControl(ctx context.Context, config Config) (*control, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var tap mapTap
	conn, err := client.Dial(ctx, client.Config{
		Name: config.clientName(config.name() + "-control"), Addrs: config.Addrs, TLS: config.TLS, Token: config.Token, Tap: &tap,
	})
	if err != nil {
		return nil, fmt.Errorf("reaching the cluster: %w", err)
	}
	m := tap.latest.Load()
	c := &control{
		client: conn, shape: config.Shape,
		shards: conn.Shards(), window: time.Duration(m.GetWindowMicros()) * time.Microsecond, nodes: m.GetNodes(),
	}
	if err := c.claim(ctx, config.Part); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *control) close() { c.client.Close() }

// claim makes sure that the run's keys are new, which every check relies on.
func (c *control) claim(ctx context.Context, part int) error {
	_, err := c.client.Write(ctx, fmt.Sprintf("%s/part/%d", c.shape.name(), part), client.Move("state", "", "claimed"))
	if errors.Is(err, client.ErrNotApplied) {
		return fmt.Errorf("this cluster has already seen part %d with seed %d: give another seed", part+1, c.shape.Seed)
	}
	if err != nil {
		return fmt.Errorf("the first write: %w", err)
	}
	return nil
}

// meet returns once every part has reached the named point.
func (c *control) meet(ctx context.Context, point string, timeout time.Duration) error {
	if c.shape.Parts == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	key := c.shape.name() + "/parts"
	_, err := c.client.Write(ctx, key, client.Add(point, 1))
	for err == nil {
		var record *api.Record
		if record, err = c.client.Get(ctx, key); record.GetCounters()[point] >= int64(c.shape.Parts) {
			return nil
		}
		time.Sleep(meetGap)
	}
	return fmt.Errorf("waiting until all %d parts are %s: %w", c.shape.Parts, point, err)
}

// mapTap overhears the shard map that the library asks for as it connects.
type mapTap struct {
	latest atomic.Pointer[api.ShardMap]
}

func (t *mapTap) Request(client.Link, *api.Request) bool { return true }

func (t *mapTap) Response(_ client.Link, r *api.Response) bool {
	if m := r.GetMap(); m != nil {
		t.latest.Store(m)
	}
	return true
}
