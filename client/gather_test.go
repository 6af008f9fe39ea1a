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

	"github.com/parcelwise/waybill/api"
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

func dialCounted(t *testing.T, f *fakeCluster, gather time.Duration) (*Client, *atomic.Int64) {
	f.with(func() { f.gather = gather })
	packets := new(atomic.Int64)
	config := f.complete(Config{})
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := f.connect(ctx, addr)
		return countedConn{conn, packets}, err
	}
	c, err := Dial(t.Context(), config)
	require.NoError(t, err)
	return c, packets
}

// writeOpenly sends writes as a Poisson process, to nodes that ask for gather.
func writeOpenly(t *testing.T, f *fakeCluster, gather, meanGap time.Duration) (packetsPerWrite float64, longest time.Duration) {
	c, packets := dialCounted(t, f, gather)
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

// Answers that are late leave more calls open than ever. That must not pass for a closed loop.
func TestGatheringGoesOnWhileAnswersAreLate(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, packets := dialCounted(t, f, askedGather)
		defer c.Close()
		write := func(count int) (packetsSent int64) {
			before := packets.Load()
			for range count {
				time.Sleep(askedGather / 10)
				issue(t.Context(), c, key, "a")
			}
			return packets.Load() - before
		}
		write(200)
		f.with(func() { f.service = time.Second })
		require.Less(t, write(100), int64(20))
	})
}

func TestAClosedLoopGathersBehindALongQueue(t *testing.T) {
	const writers, turns, queue = 100, 30, 150 * time.Millisecond
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, packets := dialCounted(t, f, askedGather)
		defer c.Close()
		f.with(func() { f.service = queue / writers })
		var loops sync.WaitGroup
		for range writers {
			time.Sleep(queue / writers)
			loops.Go(func() {
				for range turns {
					if _, err := c.Write(t.Context(), key, Append("log", "a")); err != nil {
						t.Error(err)
					}
				}
			})
		}
		time.Sleep(queue * turns / 2)
		before := packets.Load()
		loops.Wait()
		require.Less(t, packets.Load()-before, int64(writers*turns/2/4))
	})
}

// hubGap is the time between one hub server's writes to the hottest counter.
const hubGap = 180 * time.Millisecond

// makeLate has the owners keep each write to key for so long.
func makeLate(f *fakeCluster, by time.Duration) {
	f.with(func() {
		f.lateBy = func(r *api.Request) time.Duration {
			if r.Key() == key {
				return by
			}
			return 0
		}
	})
}

func TestABusyOwnerThatFallsBehindGetsFewerPackets(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		makeLate(f, time.Second)
		packets, longest := writeOpenly(t, f, askedGather, hubGap)
		require.Less(t, packets, 0.33, "pings count too")
		require.LessOrEqual(t, longest, fakeCommit+1500*time.Millisecond)

		_, longest = writeOpenly(t, f, 0, hubGap)
		require.Equal(t, fakeCommit+time.Second, longest, "a node with processors to spare gets each write at once")
	})
}

func TestAWriteThatWaitsBehindALateOneHoldsUpNoOther(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		makeLate(f, time.Second)
		c, _ := dialCounted(t, f, askedGather)
		defer c.Close()
		other := "other"
		for api.ShardOf(other, fakeShards) == api.ShardOf(key, fakeShards) {
			other += "+"
		}
		var late, prompt []*future
		for i := range 2000 {
			if time.Sleep(askedGather / 2); i%5 == 0 {
				late = append(late, issue(t.Context(), c, key, "a"))
			} else {
				prompt = append(prompt, issue(t.Context(), c, other, "a"))
			}
		}
		for _, w := range prompt {
			require.LessOrEqual(t, w.applied(t).took, fakeCommit+askedGather)
		}
		for _, w := range late {
			w.applied(t)
		}
	})
}

func TestAnAnswerEndsTheWaitOfTheNextWrite(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, _ := dialCounted(t, f, askedGather)
		defer c.Close()
		issue(t.Context(), c, key, "a").applied(t)
		makeLate(f, 150*time.Millisecond)
		first := issue(t.Context(), c, key, "a")
		time.Sleep(140 * time.Millisecond)
		f.with(func() { f.lateBy = nil })
		require.LessOrEqual(t, issue(t.Context(), c, key, "a").applied(t).took, 10*time.Millisecond+2*fakeCommit)
		first.applied(t)
	})
}
