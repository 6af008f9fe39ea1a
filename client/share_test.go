package client

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// A hub goes on making writes to a slow shard, at once or in a trickle, until they are turned away.
func TestOneSlowShardHoldsUpNoOther(t *testing.T) {
	const slowShard = 1
	isSlow := func(r *api.Request) bool { return r.GetWrite() != nil && api.ShardOf(r.Key(), fakeShards) == slowShard }
	for name, slowDown := range map[string]func(*fakeCluster){
		"its answers are late": func(f *fakeCluster) {
			f.lateBy = func(r *api.Request) time.Duration { return map[bool]time.Duration{true: 3 * time.Second}[isSlow(r)] }
		},
		"it is overloaded": func(f *fakeCluster) {
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				return map[bool]*api.Response{true: refusal(api.Cause_OVERLOADED)}[isSlow(r)]
			}
		},
		"it has no owner": func(f *fakeCluster) { f.nodes[slowShard].health = killed },
	} {
		for _, gap := range []time.Duration{0, 20 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", ", gap), func(t *testing.T) {
				inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
					config.MaxInFlight, config.MaxQueued = 64, 200
					c := f.dial(config)
					f.with(func() { slowDown(f) })
					var events []string
					var slow, others []*future
					for i := range 400 {
						w := newFuture()
						if err := c.WriteAsync(t.Context(), keyOn(slowShard), []Op{Append("log", fmt.Sprint(i))}, w.finish); err == nil {
							events, slow = append(events, fmt.Sprint(i)), append(slow, w)
						}
						if time.Sleep(gap); i%10 == 0 {
							others = append(others, issue(t.Context(), c, keyOn(uint32(i/10%2*3)), "other"))
						}
					}
					require.Less(t, len(slow), 400, "the queue has no bound")
					for _, w := range others {
						require.Less(t, w.applied(t).took, slowAnswerLimit)
					}
					f.with(func() { f.lateBy, f.answer, f.nodes[slowShard].health = nil, nil, healthy })
					for _, w := range slow {
						w.applied(t)
					}
					require.Equal(t, events, f.history(keyOn(slowShard)))
				})
			})
		}
	}
}

// slowAnswerLimit is far less than any of the slow shard's waits, and allows for a change of node.
const slowAnswerLimit = 500 * time.Millisecond

func TestWritesWithAPartInASlowShardHoldUpNoOther(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{MaxInFlight: 16, Tap: newTap().lose("slow", always, 0)})
		issueWith(t.Context(), c, "slow", 1)
		for i := range uint32(100) {
			issueWith(t.Context(), c, "waits", 2+i%4, 1)
		}
		require.Equal(t, fakeCommit, issue(t.Context(), c, key, "other").applied(t).took)
	})
}

func TestAShardThatIsAloneKeepsMostOfTheWindow(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{MaxInFlight: 64})
		var applied atomic.Int64
		for range 1000 {
			require.NoError(t, c.WriteAsync(t.Context(), key, []Op{Append("log", "a")}, func(Receipt, error) { applied.Add(1) }))
		}
		time.Sleep(10*fakeCommit + fakeCommit/2)
		require.EqualValues(t, 10*56, applied.Load())
	})
}

func TestTheQueueHasABoundHoweverManyShardsAreSlow(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, taken := f.dial(Config{MaxInFlight: 8, MaxQueued: 8}), 0
		f.setHealth(ownerless)
		for i := range uint32(600) {
			if c.WriteAsync(t.Context(), keyOn(i/100), []Op{Append("log", "a")}, func(Receipt, error) {}) == nil {
				taken++
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, taken, 2*(8+8))
	})
}
