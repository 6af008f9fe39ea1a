package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

// badLink loses, copies and delays messages, and breaks connections.
type badLink struct {
	f            *fakeCluster
	loss, breaks float64
}

func (b badLink) Request(link Link, r *api.Request) bool {
	if rand.Float64() < 0.01 {
		late := proto.CloneOf(r)
		b.f.later(rand.N(2*time.Second), func() { link.Send(late) })
	}
	if rand.Float64() < b.breaks {
		link.Break()
	}
	return rand.Float64() >= b.loss
}

func (b badLink) Response(Link, *api.Response) bool { return rand.Float64() >= b.loss }

// harm fails a node at a time, and mends it, for the given time.
func (f *fakeCluster) harm(lasting time.Duration) {
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(time.Second) {
		id, fault := rand.N(3), faults[rand.N(len(faults))]
		f.fail(id, fault.how, fault.failover)
		time.Sleep(fault.failover + rand.N(2*time.Second))
		f.with(func() { f.nodes[id].health = healthy })
	}
}

// Whatever goes wrong, every write that was sent applies once and in issue
// order: none is shut out by a successor, and none waits for ever.
func TestEveryWriteAppliesOnceAndInOrder(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		causes := []api.Cause{api.Cause_OVERLOADED, api.Cause_TIMED_OUT, api.Cause_NO_OWNER, api.Cause_NOT_SERVING}
		f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
			switch {
			case eventOf(r.GetWrite()) == "invalid":
				return refusal(api.Cause_TOO_LARGE)
			case rand.N(100) == 0:
				return refusal(causes[rand.N(len(causes))])
			}
			return nil
		}
		config.Tap, config.MaxInFlight = badLink{f, 0.05, 0.002}, 64
		c := f.dial(config)
		f.wg.Go(func() { f.harm(20 * time.Second) })

		issued := map[string][]*future{}
		for range 1500 {
			key, ctx := keyOn(rand.N[uint32](3)), context.Background()
			if rand.N(5) == 0 {
				ctx = within(t, rand.N(300*time.Millisecond))
			}
			if rand.N(50) == 0 {
				issue(ctx, c, key, "invalid")
			}
			issued[key] = append(issued[key], issue(ctx, c, key, fmt.Sprint(len(issued[key]))))
			time.Sleep(rand.N(40 * time.Millisecond))
		}

		for key, writes := range issued {
			var want []string
			for i, w := range writes {
				if errors.Is(w.wait(t), ErrNotSent) {
					continue
				}
				if w.err != nil {
					w.receipt, w.err = c.Retry(within(t, time.Minute), w.saved(t))
				}
				require.NoError(t, w.err)
				want = append(want, fmt.Sprint(i))
				require.EqualValues(t, len(want), w.receipt.Results[0].GetPosition())
			}
			require.Equal(t, want, f.history(key))
		}
	})
}

// A program is stopped again and again with writes open, and saves them. Its order holds across all its identities.
func TestOrderHoldsThroughRestarts(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.Addrs, config.Tap, config.MaxInFlight = allNodes, badLink{f, 0.05, 0.002}, 8
		f.wg.Go(func() { f.harm(10 * time.Second) })
		var open []*future
		var saved []SavedWrite
		want := map[string][]string{}
		for life := range 60 {
			c := f.dial(config)
			open = nil
			for _, write := range saved {
				w := newFuture()
				require.NoError(t, c.RetryAsync(within(t, rand.N(time.Second)+1), write, w.finish))
				open = append(open, w)
			}
			retries := len(open)
			for i := range 20 {
				open = append(open, issue(within(t, rand.N(time.Second)), c, keyOn(rand.N[uint32](3)), fmt.Sprint(life, "/", i)))
				time.Sleep(rand.N(10 * time.Millisecond))
			}
			require.NoError(t, c.Close())
			saved = nil
			for i, w := range open {
				if errors.Is(w.wait(t), ErrNotSent) {
					continue
				}
				if key := w.receipt.ID.Key; i >= retries {
					want[key] = append(want[key], fmt.Sprint(life, "/", i-retries))
				}
				if w.err != nil {
					saved = append(saved, w.saved(t))
				}
			}
		}
		c := f.dial(config)
		for _, write := range saved {
			_, err := c.Retry(within(t, time.Minute), write)
			require.NoError(t, err)
		}
		for key, events := range want {
			require.Equal(t, events, f.history(key))
		}
	})
}
