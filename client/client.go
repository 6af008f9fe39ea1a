package client

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/client/session"
)

// Client is one program's way to a cluster. It is safe for concurrent use.
//
// It drives a [session.Session] under one lock, from calls, from responses and from
// one timer. Each connection has a goroutine that reads, and a request has none.
type Client struct {
	driver *driver
	// maxStaleMillis is 0 but in a client from MaxStale.
	maxStaleMillis uint32
}

// New returns a client at once, and connects in the background. It is for devices that may
// start offline: their calls wait, in order, until a node answers or their contexts end.
func New(config Config) (*Client, error) {
	config, err := config.complete()
	if err != nil {
		return nil, err
	}
	d := newDriver(config)
	d.session.Connect(d.lock())
	d.unlock()
	return &Client{driver: d}, nil
}

// Dial is New for a program that has no use for a client without a cluster. It
// waits until a node answers, or the nodes refuse the token, or ctx ends. Later, ctx has no effect.
func Dial(ctx context.Context, config Config) (*Client, error) {
	config, err := config.complete()
	if err != nil {
		return nil, err
	}
	c := &Client{driver: newDriver(config)}
	if err := c.Connect(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Connect is the wait of Dial, for a client from New.
func (c *Client) Connect(ctx context.Context) error {
	if err := c.driver.await(ctx, newMapRequest()); err != nil {
		return fmt.Errorf("dialling %v: %w", c.driver.config.Addrs, err)
	}
	return nil
}

// Trouble says why calls wait, if that is more than being offline: a token that can't be
// renewed, an address of another cluster, or a request that is refused again and again.
func (c *Client) Trouble() error {
	c.driver.lock()
	defer c.driver.unlock()
	if obstacle, ok := errors.AsType[session.Obstacle](c.driver.session.Trouble()); ok {
		return obstacle.Err
	}
	return nil
}

// Identity returns the `client` of this client's writes. It changes only if cluster time steps back, or with a recovery or a restore.
func (c *Client) Identity() string {
	c.driver.lock()
	defer c.driver.unlock()
	return c.driver.session.Identity()
}

// Cluster returns a value for Config.Cluster that keeps a later client to this one's cluster, or "" until that is known.
// It is the cluster's id. After a restore, the first cluster's id and a plus sign come before that.
func (c *Client) Cluster() string {
	c.driver.lock()
	defer c.driver.unlock()
	return c.driver.session.Cluster()
}

// Shards returns the number of shards in the cluster, or 0 until a node has answered.
func (c *Client) Shards() int {
	c.driver.lock()
	defer c.driver.unlock()
	return c.driver.session.Shards()
}

// Close ends every open call, as the end of its context would, and returns
// once the callbacks have run. A callback must not call it.
func (c *Client) Close() error {
	d := c.driver
	d.session.Close(d.lock())
	d.timer.Stop()
	d.unlock()
	d.lists.http.CloseIdleConnections()
	d.goroutines.Wait()
	return nil
}

// driver is a session's host: its lock, its timer and its goroutines.
type driver struct {
	config     Config
	dialer     dialer
	goroutines sync.WaitGroup
	// lists keeps its connections from page to page.
	lists *pageSource
	// chains is held while writes that end unsent are called back. Each may be issued again,
	// so the callbacks of two chains must not mingle. It is taken before mu.
	chains sync.Mutex
	// disputed is set once the addresses have led to two clusters.
	disputed atomic.Bool

	mu      sync.Mutex
	now     time.Duration // the device's clock when mu was taken
	session *session.Session
	timer   *time.Timer
	ended   *request // callbacks to run once mu is released
	// refusers are the addresses that have refused the token since a stream was last opened.
	refusers []string
}

func newDriver(config Config) *driver {
	var seed [32]byte
	cryptorand.Read(seed[:]) // Two runs of a program must never draw the same identity.
	d := &driver{config: config}
	d.dialer.config, d.dialer.token, d.dialer.renewing = &d.config, config.Token, make(chan struct{}, 1)
	d.session = session.New(session.Config{
		Name: config.Name, Addrs: config.Addrs, Cluster: config.Cluster, Direct: config.Direct, ReportExpired: config.ReportExpired,
		MaxInFlight: config.MaxInFlight, MaxQueued: config.MaxQueued, RenewsToken: config.RenewToken != nil,
		Rand: rand.New(rand.NewChaCha8(seed)),
	}, d)
	d.lists = newPageSource(&Client{driver: d}, nil)
	d.timer = time.AfterFunc(math.MaxInt64, func() {
		d.session.Tick(d.lock())
		d.unlock()
	})
	return d
}

// lock returns the time.
func (d *driver) lock() time.Duration { return d.lockAt(d.config.clock()) }

// lockAt lets a batch of responses share one reading of the clock.
func (d *driver) lockAt(now time.Duration) time.Duration {
	d.mu.Lock()
	d.now = max(d.now, now)
	return d.now
}

// unlock runs the callbacks of the calls that ended under the lock.
func (d *driver) unlock() {
	ended := d.ended
	if ended == nil {
		d.mu.Unlock()
		return
	}
	d.ended = nil
	d.goroutines.Add(1)
	defer d.goroutines.Done()
	d.mu.Unlock()
	for ended != nil {
		r := ended
		ended, r.nextEnded = r.nextEnded, nil
		r.report()
	}
}

// WakeAt implements [session.Host].
func (d *driver) WakeAt(when time.Duration) { d.timer.Reset(when - d.now) }
