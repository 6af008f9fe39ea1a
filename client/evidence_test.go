package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestPingsAreEarlyOnlyAfterALoss(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap()
		c := f.dial(Config{Tap: tap})
		recovery := func() time.Duration {
			tap.lose("lost", 1, 0)
			return issue(t.Context(), c, key, "lost").applied(t).took
		}
		require.Equal(t, 200*time.Millisecond+fakeCommit, recovery())
		require.Equal(t, 40*time.Millisecond+fakeCommit, recovery())
		for range 100 {
			issue(t.Context(), c, key, "clean").applied(t)
		}
		require.Equal(t, 200*time.Millisecond+fakeCommit, recovery())
		require.Equal(t, 40*time.Millisecond+fakeCommit, recovery())
	})
}

func TestOverloadIsMetWithBackoff(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		began := time.Now()
		f.refuse(api.Cause_OVERLOADED, func(*fakeNode, *api.WriteRequest) bool { return time.Since(began) < 10*time.Second })
		w := issue(t.Context(), f.dial(Config{}), key, "a").applied(t)
		require.LessOrEqual(t, w.receipt.Attempts, 15)
		require.Equal(t, 1, f.count(dials), "another node would only forward it")
	})
}

func TestARequestThatWaitsItsTurnIsNotResent(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.fail(1, killed, 3*time.Second)
		w := issue(t.Context(), c, keyOn(1), "a")
		time.Sleep(time.Second)
		f.with(func() {
			f.reply(&fakeCall{request: &api.Request{}, out: f.waiting[0].out}, refusal(api.Cause_OVERLOADED))
		})
		require.Equal(t, 1, w.applied(t).receipt.Attempts)
	})
}

const noticeGap = 500 * time.Millisecond

// waitInQueue issues writes that a node keeps waiting, with notices that they wait their turn. It serves one in each period.
func waitInQueue(t *testing.T, f *fakeCluster, count int, period time.Duration) (writes []*future) {
	c := f.dial(Config{MaxInFlight: count + count/4}) // One shard does not get all places.
	f.fail(1, killed, time.Hour)
	for i := range count {
		writes = append(writes, issue(t.Context(), c, keyOn(1), fmt.Sprint(i)))
	}
	time.Sleep(100 * time.Millisecond)
	var queue []*fakeCall
	f.with(func() { queue, f.waiting, f.owners[1], f.nodes[0].health = f.waiting, nil, 2, paused }) // It reads no further.
	for _, next := range queue {
		for range period / noticeGap {
			time.Sleep(noticeGap)
			f.with(func() { f.reply(&fakeCall{request: &api.Request{}, out: next.out}, refusal(api.Cause_OVERLOADED)) })
		}
		f.with(func() { f.reply(next, f.decide(next.request).Response()) })
	}
	return writes
}

func TestALongQueueThatMovesCausesNoResend(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		for _, w := range waitInQueue(t, f, 20, time.Second) {
			require.Equal(t, 1, w.applied(t).receipt.Attempts)
		}
	})
}

func TestARequestThatLaterOnesOvertakeInAQueueIsResent(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.fail(1, killed, time.Second)
		lost := issue(t.Context(), c, keyOn(1), "lost")
		time.Sleep(100 * time.Millisecond)
		var out chan<- fakeReply
		f.with(func() { out, f.waiting = f.waiting[0].out, nil })
		for range 100 {
			f.with(func() { f.reply(&fakeCall{request: &api.Request{}, out: out}, refusal(api.Cause_OVERLOADED)) })
			issue(t.Context(), c, keyOn(0), "later").applied(t)
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, lost.applied(t).took, 1100*time.Millisecond)
	})
}

func TestAQueueThatStandsStillIsNotWaitedFor(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		require.Less(t, waitInQueue(t, f, 1, time.Minute)[0].applied(t).took, 7800*time.Millisecond)
	})
}

func TestABadLinkCostsLittle(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: badLink{f: f, loss: 0.05}, MaxInFlight: 4})
		writes := make([]*future, 5000)
		for i := range writes {
			writes[i] = issue(t.Context(), c, keyOn(uint32(i%fakeShards)), "a")
			time.Sleep(500 * time.Millisecond)
		}
		attempts, waits := 0.0, []time.Duration{}
		for _, w := range writes {
			attempts += float64(w.applied(t).receipt.Attempts) / float64(len(writes))
			waits = append(waits, w.took)
		}
		slices.Sort(waits)
		p95, p99 := waits[len(waits)*95/100], waits[len(waits)*99/100]
		t.Logf("%.2f attempts a write, p95 %v, p99 %v", attempts, p95, p99)
		require.Less(t, attempts, 1.3)
		require.Less(t, p95, 100*time.Millisecond)
	})
}

func TestRetriesStayWithinTheBudget(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.refuse(api.Cause_TIMED_OUT, func(*fakeNode, *api.WriteRequest) bool { return true })
		c := f.dial(Config{MaxInFlight: 4})
		for shard := range uint32(4) {
			issue(t.Context(), c, keyOn(shard), "a")
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, f.count(writes), 4+14+2, "first attempts, a full budget and a second's trickle")
	})
}
