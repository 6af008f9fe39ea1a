package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// suffixSize is in base-32 digits: 60 random bits, among the runs of one name.
	suffixSize = 12

	never = time.Duration(math.MaxInt64)
)

// Client is one identity in a cluster. It is safe for concurrent use.
//
// It is a state machine under one lock, moved by calls, by responses and by one
// timer. Each connection has a goroutine that reads, and a request has none.
type Client struct {
	config   Config
	identity string
	bearer   bearer

	life       context.Context // ends with Close
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	handshakes atomic.Int32 // dials that a machine has accepted, and its node not yet answered

	mu     sync.Mutex
	now    time.Duration // the device's clock when mu was taken
	closed bool

	queued    callList         // waiting for room in active, in issue order
	active    callList         // being sent and retried, in issue order
	abandoned callList         // writes that the caller gave up on, oldest first
	byNumber  map[uint64]*call // active and abandoned
	lanes     map[laneKey]*call
	ended     *call // callbacks to run once mu is released
	numbered  uint64

	servedAt time.Duration // when the last final answer came
	owing    bool          // a call is due, and waits for the budget

	stamper stamper
	pace    pace
	budget  budget
	peak    peak
	cluster clusterMap
	links   links

	timer *time.Timer
	alarm time.Time // when timer fires, or zero
	// sendAt is when the calls must next be looked at. After an outage a hub server has thousands, and most ticks are for pings.
	sendAt time.Duration
}

// Dial tries the nodes until one answers or ctx ends. Later, ctx has no effect.
func Dial(ctx context.Context, config Config) (*Client, error) {
	config, err := config.complete()
	if err != nil {
		return nil, err
	}
	c := &Client{
		config:   config,
		identity: config.Name + "/" + rand.Text()[:suffixSize],
		bearer:   bearer{token: config.Token},
		byNumber: map[uint64]*call{},
		lanes:    map[laneKey]*call{},
		budget:   newBudget(config.MaxInFlight),
		cluster:  newClusterMap(config.Addrs),
		sendAt:   never,
	}
	c.life, c.stop = context.WithCancel(context.Background())
	c.timer = time.AfterFunc(never, c.tick)
	c.cluster.refreshing = true
	if _, err := c.await(ctx, c.newMapCall()); err != nil {
		c.Close()
		return nil, fmt.Errorf("dialling %v: %w", config.Addrs, err)
	}
	return c, nil
}

// Identity returns the `client` of this client's writes.
func (c *Client) Identity() string { return c.identity }

// Shards returns the number of shards in the cluster.
func (c *Client) Shards() int { return c.cluster.shards }

// Close ends every open call, as the end of its context would, and returns
// once the callbacks have run. A callback must not call it.
func (c *Client) Close() error {
	c.lock()
	c.closed = true
	c.timer.Stop()
	c.stop()
	c.giveUpAll(ErrClosed)
	for len(c.links.open) > 0 {
		c.closeLink(c.links.open[0])
	}
	c.unlock()
	c.goroutines.Wait()
	return nil
}

func (c *Client) lock() { c.lockAt(c.config.clock()) }

// lockAt lets a batch of responses share one reading of the clock.
func (c *Client) lockAt(now time.Duration) {
	c.mu.Lock()
	c.now = max(c.now, now)
}

// unlock runs the callbacks of the calls that ended under the lock.
func (c *Client) unlock() {
	ended := c.ended
	if ended == nil {
		c.mu.Unlock()
		return
	}
	c.ended = nil
	c.goroutines.Add(1)
	defer c.goroutines.Done()
	c.mu.Unlock()
	for ; ended != nil; ended = ended.nextEnded {
		ended.report()
	}
}

// wakeAt makes sure of a sendAll at the given time or before it.
func (c *Client) wakeAt(when time.Duration) {
	c.sendAt = min(c.sendAt, when)
	c.tickAt(when)
}

// tickAt makes sure of a tick at the given time or before it.
func (c *Client) tickAt(when time.Duration) {
	// The alarm is kept on the timer's own clock, which stops while the device sleeps.
	wait := when - c.now
	alarm := time.Now().Add(wait)
	if !c.closed && (c.alarm.IsZero() || alarm.Before(c.alarm)) {
		c.alarm = alarm
		c.timer.Reset(wait)
	}
}

// tick does all that has come due, and sets the timer for what comes next.
func (c *Client) tick() {
	c.lock()
	defer c.unlock()
	if c.closed {
		return
	}
	c.alarm = time.Time{}
	c.probeLinks()
	c.refreshIfDue()
	if c.now >= c.sendAt {
		c.sendAll()
	} else if c.sendAt != never {
		c.tickAt(c.sendAt)
	}
}

// A tag is a call's number and, in its low bits, the count of its attempts.
const attemptBits = 16

func (c *Client) nextNumber() uint64 {
	c.numbered++
	return c.numbered
}
