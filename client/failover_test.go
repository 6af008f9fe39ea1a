package client

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

var stormClients = flag.Int("clients", 256, "the size of the storm in TestAFailoverIsAPause")

var allNodes = []string{"n0:7400", "n1:7400", "n2:7400"}

var faults = []struct {
	name     string
	how      health
	failover time.Duration
	limit    time.Duration
}{
	{"killed", killed, 100 * time.Millisecond, 500 * time.Millisecond},
	{"paused", paused, 1200 * time.Millisecond, 2 * time.Second},
	{"isolated", isolated, 1200 * time.Millisecond, 2 * time.Second},
}

// storm has each client write once to a shard while it has no owner.
func storm(t *testing.T, f *fakeCluster, clients []*Client, how health, failover time.Duration) (attempts float64, longest time.Duration) {
	writes := make([]*future, len(clients))
	for _, c := range clients {
		issue(t.Context(), c, keyOn(3), "connects a hub server to the owner")
	}
	time.Sleep(time.Second)
	f.fail(0, how, failover)
	var wg sync.WaitGroup
	for i, c := range clients {
		wg.Go(func() {
			time.Sleep(rand.N(50 * time.Millisecond))
			writes[i] = issue(t.Context(), c, key, fmt.Sprint(i))
		})
	}
	wg.Wait()
	for _, w := range writes {
		attempts += float64(w.applied(t).receipt.Attempts) / float64(len(writes))
		longest = max(longest, w.took)
	}
	require.Len(t, f.history(key), len(clients))
	return attempts, longest
}

func TestAFailoverIsAPause(t *testing.T) {
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				config.Addrs = allNodes
				clients := make([]*Client, *stormClients)
				for i := range clients {
					clients[i] = f.dial(config)
				}
				attempts, longest := storm(t, f, clients, fault.how, fault.failover)
				t.Logf("%.2f attempts a write, and the longest wait is %v", attempts, longest)
				require.LessOrEqual(t, attempts, 2.0)
				require.LessOrEqual(t, longest, fault.limit)
			})
		})
	}
}

func TestAScannerKeepsOneConnection(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		for shard := range uint32(fakeShards) {
			issue(t.Context(), c, keyOn(shard), "a").applied(t)
		}
		require.Equal(t, 1, f.count(dials))
		f.fail(0, isolated, time.Second)
		issue(t.Context(), c, key, "b").applied(t)
		require.Equal(t, 1, f.count(connections))
	})
}

func TestAScannerLeavesANodeThatReachesOnlySomeOwners(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.with(func() { f.nodes[0].cutFrom = f.nodes[1] })
		stuck := issue(within(t, time.Minute), c, keyOn(1), "a")
		time.Sleep(100 * time.Millisecond)
		issue(t.Context(), c, keyOn(2), "b").applied(t)
		require.Less(t, stuck.applied(t).took, 2*time.Second)
	})
}

func TestManyLinksThatGoSilentTogetherDoNotSlowTheNextVerdict(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.with(func() {
			for shard := range fakeShards {
				f.addNode()
				f.owners[shard] = len(f.nodes) - 1
			}
		})
		c := f.dial(Config{Direct: true})
		for shard := range uint32(fakeShards) {
			issue(t.Context(), c, keyOn(shard), "connects").applied(t)
		}
		time.Sleep(time.Second)
		f.with(func() {
			for _, n := range f.nodes[3:] {
				n.health = paused
			}
		})
		for shard := range uint32(fakeShards - 1) {
			issue(t.Context(), c, keyOn(shard), "a")
		}
		time.Sleep(600 * time.Millisecond)
		issue(t.Context(), c, keyOn(fakeShards-1), "a")
		time.Sleep(810 * time.Millisecond)
		f.with(func() { require.Empty(t, f.nodes[len(f.nodes)-1].conns) })
	})
}

// A third of the nodes fail at once, and no client may try one of them after another.
func TestALostZoneCostsOneTimeOut(t *testing.T) {
	for _, fault := range faults[1:] {
		t.Run(fault.name, func(t *testing.T) {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				f.with(func() {
					for range 27 {
						f.addNode()
					}
					f.owners = [fakeShards]int{0, 3, 6, 9, 1, 2}
				})
				clients := make([]*Client, *stormClients)
				for i := range clients {
					clients[i] = f.dial(config)
					for shard := range uint32(fakeShards) {
						issue(t.Context(), clients[i], keyOn(shard), "connects").applied(t)
					}
				}
				time.Sleep(time.Second)
				for id := 0; id < len(f.nodes); id += 3 {
					f.fail(id, fault.how, fault.failover)
				}
				var writes []*future
				for _, c := range clients {
					writes = append(writes, issue(t.Context(), c, key, "a"))
				}
				var longest time.Duration
				for _, w := range writes {
					longest = max(longest, w.applied(t).took)
				}
				require.LessOrEqual(t, longest, fault.limit)
			})
		})
	}
}

// Each node refuses for a second, as in a rolling restart or when a cut moves on.
func TestTroubleThatGoesRoundLeavesAClientSomewhereToGo(t *testing.T) {
	for _, cause := range []api.Cause{api.Cause_NO_OWNER, api.Cause_NOT_SERVING} {
		t.Run(cause.String(), func(t *testing.T) {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				c := f.dial(config)
				for turn := range 30 {
					f.refuse(cause, func(n *fakeNode, _ *api.WriteRequest) bool { return n.id == turn%3 })
					for began := time.Now(); time.Since(began) < time.Second; {
						for shard := range uint32(fakeShards) {
							require.Less(t, issue(t.Context(), c, keyOn(shard), "a").applied(t).took, 500*time.Millisecond)
						}
					}
				}
			})
		})
	}
}

func TestAPausedNodeDoesNotHoldUpADial(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.fail(0, paused, 0)
		f.fail(1, killed, 0)
		for range 20 {
			began := time.Now()
			f.dial(Config{Addrs: allNodes})
			require.LessOrEqual(t, time.Since(began), 250*time.Millisecond)
		}
		_, err := Dial(within(t, time.Second), f.complete(Config{Addrs: allNodes[1:2]}))
		require.ErrorContains(t, err, "connection refused")
	})
}

func TestImpatientCallersDoNotHideADeadNode(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, began := f.dial(Config{}), time.Now()
		f.fail(0, paused, time.Hour)
		for issue(within(t, 50*time.Millisecond), c, keyOn(1), "a").wait(t) != nil {
			require.Less(t, time.Since(began), time.Second)
		}
	})
}

func TestAfterAnOutageAHubGoesStraightToTheOwners(t *testing.T) {
	for outage := 4 * time.Second; outage < 12*time.Second; outage += 700 * time.Millisecond {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Config{Direct: true})
			writeToAll := func() {
				var writes []*future
				for shard := range uint32(fakeShards) {
					writes = append(writes, issue(t.Context(), c, keyOn(shard), "a"))
				}
				for _, w := range writes {
					w.applied(t)
				}
			}
			writeToAll()
			over := time.Now().Add(outage)
			f.refuse(api.Cause_NO_OWNER, func(*fakeNode, *api.WriteRequest) bool { return time.Now().Before(over) })
			writeToAll()
			before := f.count(forwards)
			writeToAll()
			require.Equal(t, before, f.count(forwards))
		})
	}
}

func TestAHubGoesToOwnersFallsBackAndReturns(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Direct: true})
		forwarded := func() int {
			before := f.count(forwards)
			for shard := range uint32(fakeShards) {
				issue(t.Context(), c, keyOn(shard), "a").applied(t)
			}
			return f.count(forwards) - before
		}
		forwarded()
		require.Zero(t, forwarded())

		f.fail(1, paused, time.Second)
		require.Positive(t, forwarded())
		require.Zero(t, forwarded(), "hints name the new owner")

		f.with(func() {
			f.nodes[1].health = healthy
			f.handOver(2, 1)
		})
		time.Sleep(3 * time.Second)
		forwarded()
		forwarded()
		require.Zero(t, forwarded())
	})
}

func TestSomeRefusalsMeanAnotherNode(t *testing.T) {
	for _, cause := range []api.Cause{api.Cause_NO_OWNER, api.Cause_NOT_SERVING} {
		t.Run(cause.String(), func(t *testing.T) {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				f.refuse(cause, func(n *fakeNode, _ *api.WriteRequest) bool { return n.id == 0 })
				w := issue(t.Context(), f.dial(config), key, "a").applied(t)
				require.Equal(t, 2, w.receipt.Attempts)
				require.Less(t, w.took, 100*time.Millisecond)
			})
		})
	}
}

func TestANodeThatKnowsNoMapIsLeft(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.answer = func(n *fakeNode, _ *api.Request) *api.Response {
			if n.id < 2 {
				return &api.Response{Response: &api.Response_Map{Map: &api.ShardMap{}}}
			}
			return nil
		}
		for range 10 {
			require.Equal(t, fakeShards, f.dial(Config{Addrs: allNodes}).Shards())
		}
	})
}

func TestTheListOfNodesFollowsTheCluster(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		f.with(func() {
			f.addNode()
			f.nodes[1].addr = "moved:7400"
			f.handOver(0, 3)
		})
		time.Sleep(time.Minute)
		for id := range 3 {
			f.fail(id, killed, time.Hour)
		}
		issue(t.Context(), c, key, "a").applied(t)
	})
}

func TestAnIdleClientIsQuiet(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		issue(t.Context(), f.dial(config), key, "a").applied(t)
		time.Sleep(10 * time.Minute)
		require.LessOrEqual(t, f.count(func(n *fakeNode) int { return n.pings + n.maps }), 1+20)
	})
}

func TestASlowHandshakeDoesNotExcuseALaterSilence(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		const owner = 1
		f.with(func() { f.nodes[owner].handshake, f.owners[3] = 3*time.Second, owner })
		c := f.dial(Config{Direct: true})
		issue(t.Context(), c, keyOn(3), "goes by another node while the owner is dialled").applied(t)
		time.Sleep(4 * time.Second)
		require.Equal(t, 2, f.count(connections))

		f.fail(owner, paused, 1200*time.Millisecond)
		require.LessOrEqual(t, issue(t.Context(), c, keyOn(3), "meets silence").applied(t).took, 2*time.Second)
	})
}

func TestManyHintsBringTheWholeMap(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Direct: true})
		mapsAfter := func(hints int) int {
			for range hints {
				f.with(func() { f.handOver(f.owners[0], (f.owners[0]+1)%3) })
				issue(t.Context(), c, key, "a").applied(t)
			}
			time.Sleep(time.Second)
			return f.count(func(n *fakeNode) int { return n.maps })
		}
		require.Equal(t, 1, mapsAfter(15))
		require.Equal(t, 2, mapsAfter(5))
	})
}
