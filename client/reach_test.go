package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func (f *fakeCluster) killAll() {
	for id := range f.nodes {
		f.fail(id, killed, 24*time.Hour)
	}
}

func TestANodeOfAnotherClusterGetsNoRequest(t *testing.T) {
	for name, addrs := range map[string][]string{"learnt": {"n0:7400"}, "the only one given": {"n1:7400"}, "one of three given": {"n0:7400", "n1:7400", "n2:7400"}} {
		t.Run(name, func(t *testing.T) {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				config.Addrs = addrs
				c := f.dial(config)
				f.killAll()
				f.with(func() { f.nodes[1].health, f.nodes[1].cluster = healthy, "theirs" })
				time.Sleep(time.Millisecond)
				w := issue(t.Context(), c, key, "a")
				time.Sleep(time.Minute)
				require.Zero(t, f.count(writes))
				f.with(func() { f.nodes[0].health = healthy })
				w.applied(t)
				f.with(func() { require.Zero(t, f.nodes[1].writes) })
			})
		})
	}
}

func TestAClientFollowsMostOfItsAddressesToARestoredCluster(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.Addrs = []string{"n0:7400", "n1:7400", "n2:7400"}
		c := f.dial(config)
		f.killAll()
		f.with(func() {
			for _, n := range f.nodes[:2] {
				n.health, n.cluster = healthy, "restored"
			}
		})
		issue(t.Context(), c, key, "a").applied(t)
	})
}

func TestAClientFollowsARestoredClusterThatLosesAnAddressMeanwhile(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.Addrs = []string{"n0:7400", "n1:7400", "n2:7400"}
		c := f.dial(config)
		f.killAll()
		var before int
		f.with(func() {
			for _, n := range f.nodes[:2] {
				n.health, n.cluster = healthy, "restored"
			}
			f.nodes[2].health, before = paused, f.nodes[1].dials
		})
		w := issue(t.Context(), c, key, "a")
		for dials := before; dials == before; time.Sleep(10 * time.Millisecond) {
			f.with(func() { dials = f.nodes[1].dials })
		}
		f.with(func() {
			f.nodes[1].health = killed
			f.handOver(1, 0)
			f.handOver(2, 0)
		})
		w.applied(t)
	})
}

func TestAClientKeepsToItsClusterWhileOneOfItsAddressesLeadsThere(t *testing.T) {
	for last := range 3 {
		t.Run(fmt.Sprint("n", last), func(t *testing.T) {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				config.Addrs = []string{"n0:7400", "n1:7400", "n2:7400"}
				c := f.dial(config)
				// Each break sends the client round its addresses again.
				for range 8 {
					f.killAll()
					f.with(func() {
						for i, n := range f.nodes[:3] {
							if n.health = healthy; i != last {
								n.cluster = "theirs"
							}
						}
					})
					time.Sleep(time.Millisecond)
					issue(t.Context(), c, key, "a").applied(t)
				}
				f.with(func() { require.Zero(t, f.nodes[(last+1)%3].writes+f.nodes[(last+2)%3].writes) })
			})
		})
	}
}

func TestAGatewayDoesNotWaitForEveryNodeThatIsOutOfReach(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		for range 30 {
			f.addNode()
		}
		f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
			if r.GetMap() == nil {
				return nil
			}
			m := f.shardMap(false)
			for _, n := range m.Nodes {
				n.Zone = ""
			}
			return &api.Response{Response: &api.Response_Map{Map: m}}
		}
		tap := newTap()
		config := f.complete(Config{Addrs: []string{"gateway:7400"}, Tap: tap})
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "gateway:7400" {
				return nil, errors.New("no route")
			}
			return f.connect(ctx, "n0:7400")
		}
		c, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer c.Close()
		tap.link().Break()
		require.Less(t, issue(t.Context(), c, key, "a").applied(t).took, time.Second)
	})
}

func TestCallsToADeadShardLeaveResendsForOthers(t *testing.T) {
	for _, cause := range []api.Cause{api.Cause_NO_OWNER, api.Cause_QUEUE_FULL} {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Config{})
			f.with(func() { f.nodes[1].health, f.nodes[2].health = killed, killed })
			mended := false
			f.refuse(cause, func(_ *fakeNode, w *api.WriteRequest) bool {
				return w.Key == key && !mended || w.Key != key && cause != api.Cause_NO_OWNER
			})
			for i := range 220 {
				if cause == api.Cause_NO_OWNER {
					require.NoError(t, c.GetAsync(t.Context(), keyOn(1), func(*api.Record, error) {}))
				} else {
					// Each has a lane of its own.
					id := ID{Client: fmt.Sprint("stranger", i), Seq: fakeEpoch, Key: keyOn(1)}
					require.NoError(t, c.RetryAsync(t.Context(), SavedWrite{ID: id, Ops: []Op{Append("log", "")}}, func(Receipt, error) {}))
				}
			}
			w := issue(t.Context(), c, key, "a")
			time.Sleep(time.Minute)
			f.with(func() { mended = true })
			w.applied(t)
			if cause == api.Cause_NO_OWNER {
				require.Less(t, w.took, time.Minute+2*time.Second)
			}
		})
	}
}

func TestARenewalWhoseAnswerIsLostIsTriedAgain(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.token = "good"
		var asked atomic.Int32
		c, err := New(f.complete(Config{RenewToken: func(ctx context.Context) (string, error) {
			if asked.Add(1) <= 2 {
				<-ctx.Done()
				return "", ctx.Err()
			}
			return "good", nil
		}}))
		require.NoError(t, err)
		defer c.Close()
		w := issue(t.Context(), c, key, "a")
		time.Sleep(30 * time.Second)
		require.ErrorContains(t, c.Trouble(), "renewing the token")
		w.applied(t)
		require.NoError(t, c.Trouble())
	})
}
