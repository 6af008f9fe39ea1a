package client

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// The clients of one process take turns to dial. After an outage thousands of them may want a
// TLS handshake at once. Begun together, they would all be too slow, be given up, and be begun again.
const (
	// turnsPerCore keeps a core busy with handshakes over a round trip of 100 ms. A lone client never uses them up.
	turnsPerCore = 128
	// longestTurn keeps dials to a silent node from holding up the others.
	longestTurn = 500 * time.Millisecond
	// allTurns is divided anew for each turn, as the number of cores may change.
	allTurns = 1 << 30
)

var turns = semaphore.NewWeighted(allTurns)

// turn is the right to make one dial.
type turn struct {
	release func()
	limit   *time.Timer
}

func oneTurn() int64 { return allTurns / int64(turnsPerCore*runtime.GOMAXPROCS(0)) }

func beginTurn(share int64) *turn {
	release := sync.OnceFunc(func() { turns.Release(share) })
	return &turn{release: release, limit: time.AfterFunc(longestTurn, release)}
}

func (t *turn) end() {
	t.limit.Stop()
	t.release()
}

// spareTurn returns a turn that nobody waits for, or nil.
func spareTurn() *turn {
	share := oneTurn()
	if !turns.TryAcquire(share) {
		return nil
	}
	return beginTurn(share)
}

// takeTurn returns a turn if there is one. If not, the client joins the queue,
// and again is called under its lock once there is.
func (c *Client) takeTurn(again func()) *turn {
	ls := &c.links
	if t := ls.turn; t != nil {
		ls.turn = nil
		return t
	}
	t := spareTurn()
	if t == nil {
		ls.awaitsTurn = true
		c.goroutines.Go(func() { c.awaitTurn(again) })
	}
	return t
}

func (c *Client) awaitTurn(again func()) {
	share := oneTurn()
	if turns.Acquire(c.life, share) != nil {
		return // The client is closed.
	}
	c.lock()
	defer c.unlock()
	ls := &c.links
	ls.awaitsTurn, ls.turn = false, beginTurn(share)
	again()
	if ls.turn != nil { // It is no longer needed.
		ls.turn.end()
		ls.turn = nil
	}
}
