package client

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// farAway returns a dialer whose connections take a round trip to open, and as long to bring each answer.
func (f *fakeCluster) farAway(roundTrip time.Duration) func(context.Context, string) (net.Conn, error) {
	type packet struct {
		due  time.Time
		data []byte
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(roundTrip)
		conn, err := f.connect(ctx, addr)
		if err != nil {
			return nil, err
		}
		late, writer := net.Pipe()
		packets := make(chan packet, 1000)
		f.wg.Go(func() {
			defer close(packets)
			for {
				data := make([]byte, 4096)
				n, err := conn.Read(data)
				if err != nil {
					return
				}
				packets <- packet{time.Now().Add(roundTrip), data[:n]}
			}
		})
		f.wg.Go(func() {
			defer writer.Close()
			for p := range packets {
				time.Sleep(time.Until(p.due))
				_, _ = writer.Write(p.data) // The client may have left.
			}
		})
		return splitConn{Conn: late, out: conn}, nil
	}
}

// splitConn reads from one connection and writes to another.
type splitConn struct {
	net.Conn
	out net.Conn
}

func (c splitConn) Write(data []byte) (int, error) { return c.out.Write(data) }

func (c splitConn) Close() error {
	c.out.Close()
	return c.Conn.Close()
}

func TestAClientConnectsOverARoundTripOfSeconds(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		const roundTrip = 3 * time.Second
		f.with(func() {
			for _, n := range f.nodes {
				n.handshake = roundTrip // for TLS
			}
		})
		config = f.complete(config)
		config.Dialer = f.farAway(roundTrip)
		c, err := Dial(within(t, 5*roundTrip), config)
		require.NoError(t, err)
		defer c.Close()
		require.Less(t, issue(t.Context(), c, key, "a").applied(t).took, 2*roundTrip)
	})
}

// crowd dials so many clients at once, and returns once all have connected.
func crowd(t *testing.T, clients int, config Config) {
	var dials sync.WaitGroup
	for range clients {
		dials.Go(func() {
			c, err := Dial(within(t, time.Minute), config)
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(func() { c.Close() })
		})
	}
	dials.Wait()
}

func TestTheClientsOfAProcessDoNotSwampItWithHandshakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	onFake(t, func(t *testing.T, f *fakeCluster) {
		// One core does the handshakes, one after another, even those that are no longer wanted.
		const clients, cost = 4000, 1500 * time.Microsecond
		core := make(chan struct{}, 1)
		var handshakes atomic.Int32
		config := f.complete(Config{Addrs: allNodes})
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			handshakes.Add(1)
			core <- struct{}{}
			time.Sleep(cost)
			<-core
			return f.connect(ctx, addr)
		}
		began := time.Now()
		crowd(t, clients, config)
		require.Less(t, time.Since(began), clients*cost*11/10)
		require.EqualValues(t, clients, handshakes.Load())
	})
}

func TestDialsToASilentNodeHoldUpOthersOnlyBriefly(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.fail(1, paused, 0)
		var gaveUp atomic.Int32
		for range turnsPerCore {
			f.wg.Go(func() {
				_, _ = Dial(within(t, dialTimeout), f.complete(Config{Addrs: allNodes[1:2]}))
				gaveUp.Add(1)
			})
		}
		synctest.Wait()
		began := time.Now()
		f.dial(Config{})
		require.LessOrEqual(t, time.Since(began), longestTurn)
		require.Zero(t, gaveUp.Load())
	})
}

func TestHubsThatFindNoSpareTurnKeepTheirPlaceInTheQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	onFake(t, func(t *testing.T, f *fakeCluster) {
		const hubs, handshake = 6 * turnsPerCore, 400 * time.Millisecond
		var writes []*future
		var clients []*Client
		for range hubs {
			clients = append(clients, f.dial(Config{Direct: true}))
		}
		f.with(func() {
			for _, n := range f.nodes {
				n.handshake = handshake
				for conn := range n.conns {
					conn.Close()
				}
			}
		})
		time.Sleep(time.Second)
		for _, c := range clients {
			for shard := range uint32(len(f.nodes)) {
				writes = append(writes, issue(t.Context(), c, keyOn(shard), "a"))
			}
		}
		// The first hubs dial every owner, which takes one turn's time more.
		for _, w := range writes {
			require.Less(t, w.applied(t).took, (hubs/turnsPerCore+1)*handshake+100*time.Millisecond)
		}
	})
}

// takeTurns keeps a share of the process's turns from its clients, until giveBack is called.
func takeTurns(t *testing.T, share int64) (giveBack func()) {
	require.NoError(t, turns.Acquire(t.Context(), share))
	giveBack = sync.OnceFunc(func() { turns.Release(share) })
	t.Cleanup(giveBack)
	return giveBack
}

func TestAHubDoesWithOneConnectionUntilATurnIsSpare(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Direct: true})
		giveBack := takeTurns(t, allTurns)
		issue(t.Context(), c, keyOn(1), "forwarded").applied(t)
		require.Equal(t, 1, f.count(dials))

		giveBack()
		time.Sleep(2 * longestTurn)
		issue(t.Context(), c, keyOn(1), "dials its owner").applied(t)
		require.Equal(t, 2, f.count(dials))
	})
}

func TestAClientJoinsTheQueueForATurnOnce(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		giveBack := takeTurns(t, allTurns)
		f.fail(0, killed, 0)
		synctest.Wait()

		const count = 100
		before := runtime.NumGoroutine()
		var writes []*future
		for range count {
			writes = append(writes, issue(t.Context(), c, key, "a"))
		}
		synctest.Wait()
		require.Less(t, runtime.NumGoroutine()-before, count/10)
		giveBack()
		for _, w := range writes {
			w.applied(t)
		}
	})
}

func TestATurnThatIsNoLongerNeededIsPassedOn(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		// The first dial takes the last turn, and is slow enough for a second to join the queue.
		f.with(func() {
			for _, n := range f.nodes {
				n.handshake = dialStagger + 100*time.Millisecond
			}
		})
		giveBack := takeTurns(t, allTurns-oneTurn())
		f.wg.Go(func() { f.dial(Config{Addrs: allNodes}) })
		synctest.Wait()
		giveBackLast := takeTurns(t, oneTurn())
		synctest.Wait()

		giveBack()
		giveBackLast()
		synctest.Wait()
		require.Equal(t, 1, f.count(dials))
		require.True(t, turns.TryAcquire(allTurns))
		turns.Release(allTurns)
	})
}
