package client

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const askedGather = 10 * time.Millisecond

type countedConn struct {
	net.Conn
	packets *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.packets.Add(1)
	return c.Conn.Write(p)
}

// writeOpenly sends writes as a Poisson process, to nodes that ask for gather.
func writeOpenly(t *testing.T, f *fakeCluster, gather, meanGap time.Duration) (packetsPerWrite float64, longest time.Duration) {
	f.with(func() { f.gather = gather })
	var packets atomic.Int64
	config := f.complete(Config{})
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := f.connect(ctx, addr)
		return countedConn{conn, &packets}, err
	}
	c, err := Dial(t.Context(), config)
	require.NoError(t, err)
	defer c.Close()

	random, writes := rand.New(rand.NewPCG(1, 2)), make([]*future, 1000)
	for i := range writes {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(meanGap)))
		writes[i] = issue(t.Context(), c, key, "a")
	}
	for _, w := range writes {
		longest = max(longest, w.applied(t).took)
	}
	return float64(packets.Load()) / float64(len(writes)), longest
}

func TestABusyConnectionGathersOnlyWhenAsked(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		packets, longest := writeOpenly(t, f, askedGather, askedGather/2)
		require.Less(t, packets, 0.5)
		require.Equal(t, fakeCommit+askedGather, longest)

		_, longest = writeOpenly(t, f, 0, askedGather/2)
		require.Equal(t, fakeCommit, longest)

		_, longest = writeOpenly(t, f, time.Hour, askedGather/2)
		require.LessOrEqual(t, longest, fakeCommit+25*time.Millisecond)
	})
}

func TestAQuietConnectionDoesNotGather(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		_, longest := writeOpenly(t, f, askedGather, 20*askedGather)
		require.Equal(t, fakeCommit, longest)
	})
}

func TestAClosedLoopIsNotHeldUp(t *testing.T) {
	const turns = 400
	for _, writers := range []int{1, 5, 40} {
		inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
			f.with(func() { f.gather = askedGather })
			c, began := f.dial(config), time.Now()
			var loops sync.WaitGroup
			for i := range writers {
				loops.Go(func() {
					for turn := range turns {
						if _, err := c.Write(t.Context(), keyOn(uint32((i+turn)%fakeShards)), Append("log", "a")); err != nil {
							t.Error(err)
						}
					}
				})
			}
			loops.Wait()
			// The slack is for the end, when some loops have finished.
			require.LessOrEqual(t, time.Since(began), turns*fakeCommit+2*askedGather)
		})
	}
}
